# After SET NAMES, mysql2 3.11 keeps its old encoding

Found by an independent model's test.

**Symptom.** After `SET NAMES latin1`, that driver stored doubly encoded text.

**Cause.** It learns `character_set_client` only from the session state in an OK packet. A node sent none, and the proxy removed the source's.

**Fix.** Nodes offer `CLIENT_SESSION_TRACK`. Reporting one variable was rejected, because a driver that sees the capability may rely on reports of the database and of
the variables that it lists. So the client's own node reports both, by comparing the session with its state at the last report. Messages between nodes are unchanged.
The proxy relays all of the source's reports of these two kinds.

An exact copy of MySQL 8.4 would break `SET NAMES utf8`: that driver loses its connection at the name `utf8mb3`. `character_set_client` is reported as `utf8`, as in 5.7.

**Test.** `testSessionTracking` and `TestSessionTrackingThroughTheProxy` fail without the fix. mysql2 3.11.5 also ran by hand through a cutover and a rollback,
and on a follower of a 443ddc7 leader. A 443ddc7 follower keeps the bug until its upgrade.

**Cost and limits.** One comparison of the session's assigned variables per OK packet after a change of state. An assignment of the current value is not reported
if a follower forwards it, nor is `USE` of the current database.
