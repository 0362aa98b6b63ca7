# A standby that was behind at its upgrade kept keys of the earlier release

**Found by** an independent model's test.

**Showed.** The standby was stopped while a primary on `96ea947` wrote a row whose indexed virtual value has changed since. After both upgrades it served the old value, and a switchover changed query results.

**Cause.** The upgrade's check recorded the keys as current at once, although the stream had yet to apply the earlier release's rows. The primary rebuilds its own without a binlog event.

**Fix.** The check waits until the standby has every transaction that the primary had when the upgraded leader began, or until the standby becomes writable. Queries avoid the affected indexes meanwhile.
Keys with U+FFFF are also checked before that wait, because the stream searches them.

**What failed first.** The wait depended on the record's `source_is_cluster`, which `96ea947` does not write. It now asks the source.

**Two siblings**, found by independent models' tests. A standby that this release restored from an earlier backup checked its keys before `standby start`. A read-only cluster now postpones the check until it is a standby or writable.
And a standby kept stale values until its switchover, so each comparison reported them, which blocked reads and that switchover. If the primary reports that its own check is complete, the standby now rebuilds each table once, with its stream stopped.
That changes the table's version, so a background comparison replaces an earlier result.

**Remaining.** The primary must be upgraded first, as documented. If its check is incomplete when the standby's leader asks, the standby rebuilds only after a leader change or the switchover.
A `migrate verify` before the standby's rebuild reports the rows, and must be repeated.

**Test.** `lagging_standby_keeps_keys_of_earlier_release.py` and `restored_standby_keeps_keys_of_earlier_release.py`.

**Cost.** While the source is unreachable or the stream is paused, an upgraded cluster that follows it uses none of those indexes, and neither does a read-only one. The stream pauses for a rebuild. Tables with UCA 4.0 keys are read twice.
