# Design review

Eight parts of the system were written in parallel, about 100,000 lines with tests. The review was by a model that wrote none of
them. It looked for logic that exists twice, dead code, imports against the layers, files with several jobs, and statements in
`docs/` that the code contradicts. No behavior was meant to change.

## What found what

| Method | Result |
|---|---|
| Matching runs of lines | 88 pairs. Of the 60 longest, nearly all were import blocks and constant lists; none led to a change. |
| Functions of one name in several packages, then token similarity of function bodies | Almost all the duplicates below. Parallel authors choose the same name for the same helper, and the helpers are shorter than a line matcher's threshold. |
| `deadcode` | 2 functions. It keeps exported methods that reflection could reach. |
| Counting the uses of every declared name with `go/types` | 4 more methods and 2 fields. Its false alarms were the fields of map keys and of encoded structs. |
| Reading | The untyped timeouts, the files with several jobs, an unread counter, and the wrong statements in the manual |

Read in full: `admin`, `backup`, `cli`, `commit`, `demo`, `localcluster`, `monitor`, `node`, `sqlserver`, `statemachine`, the top
package of `migration`, and about half of the top packages of `consensus` and `sqlengine`. The other packages were only searched and matched.

## Changes

| Finding | Copies | Now |
|---|---|---|
| Syncing a directory, creating one durably | 4 and 2 | `diskfile` |
| Quoting an identifier, a list of them, a qualified name | 3, 2 and 9 | `catalog`; `sqlclient` keeps its copy, and `preflight` and `verify` one concatenation each |
| MySQL's system databases; the default collation; the default `sql_mode` | 2 each | `catalog`, `sqlvalue` |
| The text of error 1064; the bytes of an unquoted identifier | 2 each | `sqllexer` |
| A TIME from its fields | 4 | `scalar.NewDuration` |
| The end of a key prefix | 2 | `rowcodec` |
| Which character sets are wide | 3 | `rowcodec.GetMinCharacterSize` |
| Writing a length-encoded integer | 2 | `mysqlwire`, which moved down to the codecs |
| Formatting a UUID | Hand-written | `google/uuid` |
| Running sysbench | 3 | `testenv/sysbench` |
| Executing statements, reading a GTID set through `database/sql` | 4 each | `sqlclient` |

- Nine timeouts in `consensus` were untyped integers that meant election timeouts. `context.WithTimeout(ctx, changeTimeout)` would have
  compiled, as 30 ns. They have the type `relativeDuration`.
- Files with several jobs were split in `cli`, `commit`, `ddl`, `migration`, `mysqlcompat`, `sqlserver` and `statemachine`.
- The package table in `docs/internals/architecture.md` allowed any import inside a row and omitted ten packages. It is now a total order, which
  `test/repository` reads and checks; swapping two entries makes the test fail. That needed two subpackages to be listed apart from
  their parents: `catalog` imports `rowcodec/scalar`, and `mysqlcompat` imports `sqlengine/syntax`. A lint rule was the other option,
  but it would have been a second copy of the table.
- The manual was wrong in three places. A session that loses its locks gets error 1152, not 1213. A failed cutover does not always
  leave the source writable: without a quorum it stays fenced. The replica examples used port 3306 for a node. `test/repository`
  also checks the links.

One behavior did change. `TestStoredDataOpens` passed once on a machine and then failed: its first run left a witness under `/dev/shm` that
was ahead of the fixture, so the node rightly took the fixture for an old disk. The error recommended `--trust-disk`, which `upstream` did
not have. `upstream` now takes that flag and `--witness-dir`, and the tests and the demo give it a directory of its own.

## Left as it is

| Finding | Reason |
|---|---|
| `ddl/convert` and `sqlvalue` both convert values for a column | The largest overlap, about 700 lines. `ALTER TABLE` refuses what it is not sure of, while `INSERT` warns, and `ddl` is below `mysqlcompat`. A merge changes behavior and needs both differential suites. |
| Four byte decoders: `command`, `transport`, `binlog`, `mysqlwire` | They share a bounds check of six lines, and differ in errors and integer formats; `binlog` rejects prefixes that the client protocol allows. Two are on the apply path. |
| Three backoff loops in `migration` | Each has its own rule for resetting the delay. Merged later: [review-migration.md](review-migration.md). |
| `sqlclient.QuoteIdentifier` | The checkers that use it should not depend on the server's packages. Removed later. |
| Most MySQL error numbers are literals beside their messages | The message identifies each. Those that several packages use have names in `sqlerror`. |
| `consensus.signal` carries five positional integers | Named fields would be clearer, but it is the wire form on the read path. |
| `max` and `maximum` both occur as prefixes | A rename would touch 200 lines and clarify nothing. |

## Review of the changes since d233862

A model that wrote none of them read most of the top package of `migration` and of `server/proxy`, looking for faults between features that were
written in parallel. The other packages were only searched. Each fault below has a test in `test/clients` that fails on the program before the fix.

| Fault | Fix | Rejected |
|---|---|---|
| A node that missed `proxy --disable` kept its sessions on the source. The cutover saw no proxy in the record and ended none, so they could read the fenced source. | The record keeps `HasUsedProxy`, and the cutover then ends the sessions of nodes that do not answer. | Refusing `--disable` while a node is down would block the operator. |
| After `promote --external-fence`, a partitioned node could read a source that still ran. | While a node may have proxied sessions, promotion also needs `--source-is-stopped`. A stop closes every session, and a new one needs a quorum. The cluster still cannot check that confirmation. | A lease on the route needs no confirmation, but a loss of the cluster's quorum would then stop an application whose source is healthy. |
| On the built-in upstream, variables, `PREPARE` statements, locks and temporary tables of stored programs were lost at a move. | The upstream reports them through `TRANSLOAD SESSION STATE`, which replaces the search for user variables in statement texts. | Ending each session that has sent `CALL` would miss triggers and functions. |

| Finding | Now |
|---|---|
| `survey`, `signal`, `charge`, `evidence`, `verdict` | `peerStatusSet`, `controlMessage`, `quotaReservation`, `probeResponses`, `handshakeResult` |
| `Ticket`, `ReadTicket`, `Piece`, `freshness`, `trialRow` | `commit.Future`, `PendingReadIndex`, `RangeQuery`, `prefetchVersion`, `dryRunRow` |
| `reading`, `trial`, `proxying`, `narrow`; subtests with numbers from a list of pitfalls | `rateSample`, `queuedSample`, `proxyState`, `newFromWide`; names of the behavior |
| The decisions of cutover, rollback and abort were closures between I/O calls, tested only with processes. | `migration/transition.go`, with table tests, also for promotion and the proxy's route |
| A size limit for transactions while a member is older than d233862 | Deleted. Every entry format still decodes. |
| Dead code | `deadcode` finds none. Only tests call `gtid.NewSet`, `wire.NewInt64` and `rowcodec.FitsDisplayWidth`. |
| 183 pairs of matching lines | 160 are at the top of a file or boilerplate. None led to a change. |

Not changed:

| Finding | Reason |
|---|---|
| A read's confirmation travels in `context.Context`. | A parameter would pass through the server, the engine and `txn`, none of which uses it. |
| `source.Conn.IsTransload` has many callers. | Each skips one feature of MySQL; an interface needs a method for each. |
| `completeCutover` is a sequence of source I/O and waits. | Its order is the invariant. `enableWrites` builds the commit without I/O, but only process tests cover it. |
| If the source is a follower of another Transload cluster, a lock or temporary table that a stored program created was lost at a move. | Commit 6aa0b44f fixed that: `TRANSLOAD SESSION STATE` includes what the leader holds. |
| "Answer" remains in comments and some names, and `choose` and `pick` in `internal/sql`. | They were not renamed. |
