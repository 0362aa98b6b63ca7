# Temporary tables on MySQL 5.7 block the cutover

Found by an independent model's test. At about 200 `DROP TEMPORARY TABLE` a second, the cutover times out with writes frozen meanwhile. Nothing is lost.

**Cause.** MySQL 5.7.20 logs each with a GTID despite the fence, so the source's GTID set is never final.

**What failed.** `drainStream` read the additional transactions and accepted them if all were such drops. The stream kept applying later ones, so the commit that enables writes failed its condition on the exact GTID set. A fix must also stop the stream at the final set.

**Fix.** The stream batches those statements, and notes its last other transaction. The cutover waits for the source's latest set, suspends the stream's batches, and commits at the applied set if only such drops followed the drained one (`migration/final_set.go`).

**Test.** `test/repro/regression/mysql57_temporary_tables_block_cutover.py`.
