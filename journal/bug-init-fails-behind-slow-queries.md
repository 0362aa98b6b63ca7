# A request to found a cluster failed with "context deadline exceeded"

**Found by** a run of CI, in which `TestConcurrentRequestsOnAllNodesFoundOneCluster` failed under the race detector on a busy host.

**Cause.** A node serves one request after each query of its peers. A request that was still queued at the timeout of its attempt returned that error. The same timeout on the way to the founder returned a reason to wait, which callers repeat.

**Fix.** Both return a reason to wait.

**Test.** `TestFoundingRequestBehindSlowQueriesCanBeRepeated`. **Cost.** None.
