# Many transactions before the cutover stopped the source's replicas (K98)

**Found by** an independent model's reading of the known issues.

**Symptom.** After over 10,000 transactions of the cluster's own, such as a trial import, a connected replica of the source got error 1236 at its next connection.
Fewer could delay the reverse stream by a minute.

**Cause.** One connection committed an empty transaction for each, so a larger set went to `gtid_purged`.

**Fix.** Up to 12 connections commit them, and share the syncs. While a replica is connected, no number goes to `gtid_purged`.

**Limit.** A source that shows no replica still gets the rest in `gtid_purged` if it would take over 30 s. Otherwise a large trial import would leave every such source without a reverse stream for hours.

**Test.** `many_own_transactions_stop_replicas_of_source.py`.

**Cost.** With a replica, the reverse stream and a rollback wait for all of them.

A test measured this delay: with 11,200 transactions and syncs of 18 ms, the cutover reports that the reverse stream has not started, and an immediate rollback takes 24 s. It was kept, because a replica that stops is worse. The report names the marking as its cause.
