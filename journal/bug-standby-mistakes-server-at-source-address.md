# A standby took any cluster at its source's address for its primary

**Found by** an independent model's reading of the code.

**Showed.** If the address led to the standby itself, it reported a lag of 0, and `promote` called the source running. After a promotion, it made an unrelated cluster at that address read-only.

**Cause.** Only the stream checked the server's identity. The lag monitor, the promotion and the fence did not.

**Fix.** The stream, `resume` and the monitor share `validateSourceServer`, so the lag also grows at a restored copy. A promotion counts its own cluster as no answer.
In phase `completed`, a session refuses a server with another UUID that has none of the source's transactions, if it or the source is a cluster.

**Kept.** A restored or recovered copy of the former primary is still fenced, because its clients' writes would be lost. So is any MySQL server at a MySQL source's address, which may come from a dump without GTIDs.

**Test.** `standby_mistakes_server_at_source_address.py`. **Cost.** Up to two queries for each such connection.
