# A MyISAM parent cascaded only on the cluster

Found by a tester, on real processes.

InnoDB does not find a parent of another engine, or a partitioned one, and so runs no action for it. The cluster deleted the children. `ListReferencesInExecutionOrder` now returns no key for such a parent, in the stream and for clients.

**Test.** `TestMyISAMParentDoesNotCascade`.
