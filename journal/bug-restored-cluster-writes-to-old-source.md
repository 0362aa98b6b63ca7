# A restored cluster overwrote the old source

**Found by** an independent model's test.

**Symptom.** The old source followed a cluster that was restored at the same address.

**Cause.** The restore forgot the reverse stream, but kept its account.

**Fix.** It drops the account. Because the source can log in before that commit, a node also refuses that account's request for the binlog while the record belongs to another server UUID.

**Test.** `test/repro/regression/restored_cluster_writes_to_old_source.py`.

**Cost.** None.

**A race remained.** On a busy machine the test failed in one of six runs. The server UUID changes only with the restored cluster's first commit.
A source that reconnected before that commit passed the check, and then received the restored cluster's writes. A request for the binlog now waits
for the new identity. Delaying only that commit did not reproduce the loss: the dump must also begin after it. With two failpoints the test fails in five of five runs without the fix. The other reader of the record outside an epoch, the proxy, already checked the identity.
