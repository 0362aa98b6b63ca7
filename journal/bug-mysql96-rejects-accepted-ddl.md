# MySQL 9.6 rejected DDL that the cluster had accepted

**Found by** an independent model's test.

**Symptom.** A column named `external`, or one with `MD5()`, stopped the reverse stream.

**Cause.** The cluster has the dialect of 8.4.

**Fix.** While such a source follows, its further reserved words and its removed hash functions get error 1235.

**Failed.** `information_schema.KEYWORDS` alone: 9.6 does not mark `EXTERNAL` and `SETS` as reserved.

**Test.** `TestWordsThatANewerSourceRejectsAreRefused`. Both cases were also run against MySQL 9.6.0, which CI lacks.

**Cost.** The new refusals, also on a source that has the hashing component.
