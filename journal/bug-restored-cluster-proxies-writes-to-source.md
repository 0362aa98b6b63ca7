# A restored cluster proxied writes to the source

Found by an independent model's test (`restored_cluster_proxies_writes_to_source.py`).

**Symptom.** The first client of a restored node deleted rows on the original cluster's source.

**Cause.** Only the first leader disabled the proxy, and clients can log in before it is elected.

**Fix.** Each node suspends the proxy itself while its state has another cluster's ID, or the migration's record another server UUID.

**Siblings.** `recover` changes the ID in the same way.

**Test.** `test/repro/regression/restored_cluster_proxies_writes_to_source.py`.

**Cost.** One comparison of strings for each use of the route.
