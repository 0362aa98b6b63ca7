# Sort buffers, locks and temporary tables had no common bound

- **Found by:** An independent model's test.
- **Symptom:** Ten index builds, or 40 open transactions, took twice `--memory`. The eighth temporary table on disk got error 1114.
- **Cause:** Each had a fixed allowance, whatever the others held.
- **Fix:** A round of a build takes half of what remains of a quarter of the budget, and at least 4 MiB. Locks are counted for the node: above an eighth up to four transactions spill theirs, and above a quarter a growing statement gets error 3170. A temporary table on disk takes a sixteenth of the free memory as its cache. Letting every transaction spill kept the bound too, but each lock request probes every spill, and the script then ran for almost three minutes on a loaded machine.
- **Siblings:** The removal of partitions sorts within the same bound. Transactions with under 4,096 locks are not counted.
- **Tests:** `concurrent_index_builds_exceed_memory.py`, `locks_of_open_transactions_exceed_memory.py`, `temporary_tables_on_disk_exhaust_their_memory.py`.
- **Cost:** Builds on small nodes sort in more runs. Very many large transactions get error 3170.
