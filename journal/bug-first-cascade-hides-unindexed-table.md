# A table whose comparison was requested continually stayed unreadable

Scripts: `first_cascade_hides_unindexed_table` and `dumped_unindexed_table_is_never_compared`.

- **Found by** an independent model's review, before a release.
- **Symptom.** Beside a function that creates a temporary table, a steadily written table without an index gave error 1290 until the cutover.
- **Cause.** Each write [requests a comparison](unconfirmed-rows.md), and background scans wait until the requests stop. Only a comparison ends the refusal that a dump begins, or a first cascade in the same transaction.
- **Fix.** A possibly rolled-back row is never ambiguous. The first scan of a table from a dump or a replica starts and finishes despite new requests.
- **Siblings.** A hidden trigger, `--load-from`, and recurring DDL.
- **Tests.** The scripts.
- **Cost.** One scan whose result does not count for the cutover.
