# One comparison state for each table

**Problem.** Whether a table may differ was derived from its catalog version, those of its cascading ancestors, and five kinds of request record, concatenated into a revision string.
A sixth record had the last compared string. Each status call, each background pass and each freeze built and decoded that for all tables. Each fix had added its own record.

## Design

A writer adds `comparisonstate.RequestComparison` to any transaction. A commit annotator consumes it in commit order, gives it the next generation, and updates the table's record.
It also derives the requests of every catalog change, so no DDL path can forget one. A comparison reads the generation before the data, and its result goes through the same annotator.
An equal table has no record. A request for a database or for all tables is one number, which the next result moves to the tables that remain.

| Option | Result |
|---|---|
| An operation of the state machine | A new entry field, and a second code path until every member has it |
| Blind writes and a conditional result | One table with steady requests would fail the commit of all results. DDL would still need the scan. |
| Cache the derived revisions | Keeps all records, and each node needs the invalidation |
| A generation for each table | Starts again when the record is deleted, so an old result could satisfy a new request. The generation is global, within a random series. |
| The read access inside the table's record | A leader of 89daf07a could not end the restriction, and its followers would not see it. So the access keeps its record, which only the annotator writes. |

## Earlier releases

No feature gate is needed. The global record has the name of one whose every change makes 89daf07a compare all tables, and the conversion deletes that release's results.
In the other direction, any earlier record, or a catalog version that the annotator has not seen, reads as a request for all tables. That is also the initial state, so the conversion is 12 lines.
It costs one comparison for each change of the leader between releases. Converting the results instead would keep the revision code.

## Measurements

20,000 empty tables on MySQL 8.4, one node of each build following the same source, alternated three times, on a busy host. The earlier build is f7dc80b3.

| | Before | After |
|---|---|---|
| CPU time of a status call | 99 to 117 ms | 5.5 to 6.0 ms |
| The freeze's step `drain`, which has the check | 120 to 180 ms | 22 to 31 ms |
| The whole freeze | 225 to 276 ms | 98 to 131 ms |
| The node's CPU time for a cutover | 10.1 to 12.9 s | 6.6 to 7.5 s |
| The command's duration | 17 to 31 s | 15 to 36 s |
| An idle node, in cores | 0.073 to 0.085 | 0.048 to 0.063 |

A cutover still compares every definition before its freeze, because DDL with `sql_log_bin = 0` makes no request.

| Count | Before | After |
|---|---|---|
| Stored records for 20,000 equal tables | 20,000 | 1 |
| Kinds of record for requests and results of whole tables | 6 | 2 |
| Kinds in all, with the access, keys, objects, the verification, and three that only the stream reads | 13 | 10 |
| Lines without tests, changed by the state and by the single confirmer | | 1,379 added, 1,090 removed |

**The code did not shrink.** The estimate of 1,200 lines for 2,140 was wrong. The derivation had about 200 lines, and explicit state with its conversion has 516. The rest is the rules of rounds, freezes and verifications, which stay.
One helper for background goroutines then removed 58 lines. Splitting the root of `migration` had added 443, for types, constructors and imports, and left 21 files of its 43.

- **The second confirmer** shared less than expected. Both directions now have one loop, one connection and one lookup, which saved 29 lines. The keys after a cutover stay in the leader's memory.
  As records they would be encoded inside each client commit, and by calculation 32 MiB of them last 5 s at 6,000 tx/s, after which a lagging source means a scan.
- **A verification is not a request for all tables.** That would delete about 230 lines, but an interrupted `migrate verify` would then block a cutover for a whole comparison.

## Changed behavior

A table that is created after the cutover has its rows compared too, not only its definition. The end of a recopy also requests its cascading children. The first background pass does not wait 3 s.

## Tests

`TestNoCutoverPassesAnOutstandingRequest` is a seeded model with DDL, overlapping comparisons and an earlier leader. It found the restriction of a table that such a leader had dropped.
It and the tests beside it find eight of nine planted bugs. The ninth omits the children of a renamed parent, whose own definitions change too.
`TestRollingUpgradeLosesNoComparisonRequest` runs both releases in both directions. Three of its four cases fail without the two rules above; in the fourth, 89daf07a finds no results and compares everything.

**Unexplained.** `open_source_transaction_ends_rollback.py` once timed out in the rollback's freeze, at a load average of 90, and named no table. Its log was lost. 26 further runs passed, as did 13 of the earlier build.
