# A leader crash hid that a restored source reused GTIDs

**Problem.** The [first fix](bug-restored-source-reuses-gtids.md) recorded the last transaction every 2 s, and read it again only after a restart of the source.
A cutover succeeded without the source's new writes in four cases.

| Case | Fix |
|---|---|
| The leader crashes or pauses within those 2 s | Each batch writes the record, atomically with its rows. |
| MySQL 5.7, whose commit times are whole seconds of the session's clock | The record has a hash of the transaction's first MiB of events. It includes their file offsets, so it also depends on the sizes of earlier transactions. |
| A resumed memory image, which keeps its start time | Every connection is checked, after its request, and so is a change of the number of connections. A cutover checks too, because a dead connection takes 30 s to time out. |
| The source has purged the transaction | All tables are compared once, and again after each restart until a new transaction is applied. |

The check now also covers a source that is a Transload server, by commit time only, because its nodes may have other file offsets.

**Rejected.** Comparing after every restart scans all data. Requesting the stream itself one transaction early saves one search of a binlog file, but the source rejects
that request after a purge, and striped connections would each need a special case. A second connection does its search while the first does.

**Cost.** A record in each batch had been rejected because each write copied the list of all records. That copy also made the memory of a load quadratic in its tables.
The records are now a copy-on-write B-tree. One run of `go test -bench RecordWrite ./internal/store/statemachine` on a busy machine:

| Records | Sorted slice | B-tree |
|---|---|---|
| 10 | 1.3 µs, 0.7 kB | 1.4 µs, 1.1 kB |
| 2,000 | 66 µs, 82 kB | 4.0 µs, 5.3 kB |
| 40,000 | 1,535 µs, 1,606 kB | 4.6 µs, 7.2 kB |

**Limits.** If the transaction was already found purged, a changed start time or [another binlog file](check-stream-and-founding.md) causes another comparison. On 5.7, two histories pass if their last transactions agree in rows, second, XID and offset.

**Tests.** `TestSourceThatReturnsFromACopyOfItsDiskStopsStream` (8.4 and 5.7), `TestRestoredSourceThatHasPurgedReusedGTIDsIsCompared`, `TestRecordWriteDoesNotCopyAllRecords`,
and `leader_crash_hides_reused_gtids.py` and `resumed_image_reuses_gtids.py` in `test/repro/regression`.
