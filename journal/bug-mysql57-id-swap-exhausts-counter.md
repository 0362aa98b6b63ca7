# A swap of two ids on MySQL 5.7 exhausted the cluster's counter

Found by a tester of [the fix for promotion](bug-promote-reissues-auto-increment.md), which caused it.

**Cause and fix.** The stream advanced the counter for each updated row, which InnoDB does only since MySQL 8. It now follows the source's version.

**Remaining.** If the temporary id is committed, the stored row advances the counter, as in earlier releases (`test/repro/open/progress/mysql57_id_swap_exhausts_counter.py`). Lowering a counter needs a new counter ID in the cutover's commit, while writes that wait for it may hold the old one. That was not attempted.

**Test.** `TestMySQL57IDSwapKeepsCounter`. **Cost.** None.
