# A promotion from MySQL 5.7 kept an exhausted counter (K97)

**Found by** a tester of the fix of an [id swap](bugs-load.md#mysql57-id-swap-exhausts-counter) (`promotion_keeps_exhausted_counter.py`).

**Showed.** An `UPDATE` had once stored the largest id. After `promote`, or a cutover from a source that had restarted, inserts failed.

**Cause.** Each stored row advances the cluster's counter, and only a source that has run throughout can tell the lower one.

**Fix.** The stream marks a counter that only updates have taken into the upper half of its range. An insert in that half removes the mark, and DDL or a recopy outdates it.
A promotion or cutover continues a marked, nearly exhausted counter from the middle of its range, or from the largest stored id. So no inserted id is given out again.
Recording the largest inserted id would keep more of the range, and cost a write in every batch.

**Test.** The script. **Cost.** Half of the range is skipped. The stream decodes each updated row of a MySQL 5.7 table with a counter, as it does for MySQL 8.
