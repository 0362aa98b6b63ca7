# The fault suite had been loosened, and lacked kinds of requests

Found by an independent model's review. The existing runs keep their workloads and seeds, so the stricter forms are separate runs, which `-extended-seeds` and `make test-faults` select.

| Gap | Now |
|---|---|
| Large transactions slowed down with the cluster | Their pauses are fixed in `TestExtendedTakeover` and `TestExtendedMySQLTakeoverAndRollback`. |
| Corruption was repaired before the rollback | The latter flips bytes during it. |
| Errors 1180, 1213 and 1290 were allowed without a fault | `TestRequestsSucceedWithoutFaults` allows a refusal only for a transaction that holds one lock and asks for a second. Under faults they remain allowed at any time. |
| The proxy test ignored every 1152 and 1317 | With `-extended-seeds`, the request must overlap a switch, which lasts until every node serves again. |
| No stored function, `CALL`, table without a key or MyISAM table | `tokens_test.go`: each request writes two rows, which must agree with its outcome. |
| No transaction spanned a switch | Each server holds a locking read from before each cutover and rollback, and writes its result afterward. No update may be lost. |

**Results.** They found no violation. Their MySQL source restarts by a clean shutdown, because its own MyISAM tables do not survive a crash. Two runs failed at first on MySQL's error 1053 during that shutdown; it is now allowed, from the source and in those runs only.

**Limit.** No planted bug exercises the new clients, and 443ddc7 passed one run of `TestExtendedTakeover`. `TestEachOutcomeAllowsOnlyItsParts` checks only their rule.
