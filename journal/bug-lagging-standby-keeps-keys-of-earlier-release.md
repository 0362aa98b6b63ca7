# A standby that was behind at its upgrade kept keys of the earlier release

**Found by** an independent model's test.

**Showed.** The standby was stopped while a primary on `96ea947` wrote a row whose indexed virtual value has changed since. After both upgrades it served the old value, and a switchover changed query results.

**Cause.** The upgrade's check recorded the keys as current at once, although the stream had yet to apply the earlier release's rows. The primary rebuilds its own without a binlog event.

**Fix.** The check waits until the standby has every transaction that the primary had when the upgraded leader began, or until the standby becomes writable. Queries avoid the affected indexes meanwhile.
Keys with U+FFFF are also checked before that wait, because the stream searches them.

**What failed first.** The wait depended on the record's `source_is_cluster`, which `96ea947` does not write. It now asks the source.

**Remaining.** The primary must be upgraded first, as documented. A standby that the new release restores from an earlier backup checks its keys before `standby start`; its first comparison then reports such rows.

**Test.** `lagging_standby_keeps_keys_of_earlier_release.py`.

**Cost.** While the source is unreachable or the stream is paused, an upgraded cluster that follows it uses none of those indexes. Tables with UCA 4.0 keys are read twice.
