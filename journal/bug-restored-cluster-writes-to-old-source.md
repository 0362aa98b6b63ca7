# A restored cluster overwrote the old source

**Found by** an independent model's test.

**Symptom.** The old source followed a cluster that was restored at the same address.

**Cause.** The restore forgot the reverse stream, but kept its account.

**Fix.** It drops the account. Because the source can log in before that commit, a node also refuses that account's request for the binlog while the record belongs to another server UUID.

**Test.** `test/repro/regression/restored_cluster_writes_to_old_source.py`.

**Cost.** None.
