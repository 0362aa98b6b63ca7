# A switch failed sessions that could move

Found by an independent model's test.

| Case | Fix |
|---|---|
| `COMMIT AND CHAIN`, or BEGIN in a transaction | The empty transaction is rolled back, and opened on the other side with the same statements. |
| SAVEPOINT before MySQL reports a transaction | It is waited for like one. |
| A leftover PREPARE on a dropped table | It is not moved. |
| A temporary table that a procedure dropped | After CALL or EXECUTE, the inspection decides. |
| A read that outlasts `finish` | The session keeps its inspector until it has left the source. |

One case is open, in `test/repro/open/progress/proxy_ends_sessions_after_source_restart.py`. A restarted MySQL needs the password itself
for `caching_sha2_password`. A client that logged in through the cache never sent it, and the nodes promise to keep none.

| Option | Why not |
|---|---|
| Keep the password encrypted with the source's RSA key | It is combined with one connection's nonce first, so it cannot be replayed. |
| Fill the source's cache from the hash | Only a full login fills it. |
| Ask the client again | The protocol permits that only during a login. |
| A second password, or a proxy user, on the source | It changes the application's accounts, and gives the nodes a credential for each. |

**Test.** `test/repro/regression/proxy_fails_movable_sessions.py`, which fails on 443ddc7.
