# A commit on over 15,000 indexes had too many files

Found by an independent model's test (`transaction_on_many_indexes_never_commits.py`, `source_transaction_on_many_indexes_blocks_stream.py`).

**Symptom.** The commit got 1213 forever and ended other sessions' transactions. The stream repeated it without end.

**Cause.** Each index had its own file, and the log rejected the entry after the pipeline had accepted it.

**Fix.** After 12,000 files, the remaining indexes share files. The pipeline rejects a transaction above the limit before it is queued.

**Siblings and limits.** A group of the load is limited by its files too. A shared file can span the change log of a concurrent online schema change, and the commit then fails with an error.

**Test.** `TestSplitWriterBoundsItsFileCount`, and the first script. The second passes unchanged.

**Cost.** A shared file overlaps more when it is ingested.
