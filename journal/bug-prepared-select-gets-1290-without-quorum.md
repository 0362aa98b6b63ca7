# Some reads got error 1290

Found by an independent model's test (`prepared_select_gets_1290_without_quorum.py`, `removed_node_fails_reads_with_1290.py`, `root_replica_stops_at_empty_node.py`).

**Symptom.** Without a quorum or on a removed node, a prepared query or one that begins with `WITH` got 1290, which applications take as permanent. A replica that logged in to an empty node as root stopped.

**Cause.** The first keyword decided, a preparation was not checked, and a stopped consensus did not count as a missing quorum.

**Fix.** The statement's kind decides too, in a preparation and `COM_FIELD_LIST` as well. A node without accounts rejects the login of a replica, which retries.

**Siblings and limits.** Administrators and proxied sessions still get 1290.

**Test.** The three scripts.

**Cost.** None.
