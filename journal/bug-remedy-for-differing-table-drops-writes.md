# The remedy for a differing table lost writes

Script: `remedy_for_differing_table_drops_writes`, from an independent model's test. It is also the repair for K16.

**Cause.** After a cutover, the message and the guide said to replace the table with a copy by hand. That lost concurrent writes, the triggers and the foreign keys.

**Fix.** `migrate resend` logs the table again under its lock, as for a MEMORY table, while the applier is idempotent. It thereby also passes a missing or duplicate row.
An automatic resend was rejected: after a cutover, the source's rows may be the only correct copy.

**Test.** The script returns early once the message has another remedy, so `TestResendRepairsTheOldSourceUnderTraffic` replaces it.

**Cost.** The table's writers wait while it is read, and all tables are compared afterward. A differing definition still needs a repair on the source.

The report's script can no longer run: it damages the old source after lifting only `super_read_only`, and the [stored fence](bug-source-without-defaults-accepts-writes-after-finish.md) gives error 3989.
`TestResendRepairsTheOldSourceUnderTraffic` lifts both fences and covers the bug.

Only a writable database would let that script's `DELETE` pass. That is the state in which a source that restarts without its options accepts writes and loses them, so the fence stays.
With `ALTER SCHEMA shop READ ONLY = 0` added before its `DELETE`, the script and its control pass.
