# The cluster fenced itself

Found by an independent model's test.

**Symptom.** After the cutover, the operator pointed the source's address at the cluster. The next leader set `super_read_only` there.

**Cause.** The cluster has a copy of the migration's account, and the leader did not check which server it had reached.

**Fix.** A control session refuses a server with the cluster's own `server_uuid`, and the status says so. A proxied login at that address was tried too, and did not recurse.

**Test.** `test/repro/regression/cluster_fences_itself_at_moved_address.py`. **Cost.** None for a MySQL source.
