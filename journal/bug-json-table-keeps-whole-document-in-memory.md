# JSON_TABLE kept whole documents in memory

Found by an independent model's test.

**Symptom.** Sorting 1 MB of short JSON values took over 800 MiB.

**Cause.** Each value pointed into its document.

**Fix.** A JSON column of `JSON_TABLE` is copied.

**Siblings.** Columns of other types were already copied.

**Test.** The script, now in test/repro/regression.

**Cost.** No format changes. Speed was not measured.
