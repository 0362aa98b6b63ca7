# One table's copy cost the stream its position

Found by an independent model's test.

A table that needs a single snapshot was one round, and the stream waits at a round's snapshot.

**Fix.** A round now ends after half of the retention. A job that has then kept none of its work starts over beside the stream (`load/spooled_copy.go`). The stream treats its tables as not copied, and appends their rows events, and the cascades
that enter them, to a file on the leader (`stream/spool.go`). After the read, the file is applied in slices that alternate with the stream, and only then are the tables marked as copied. A new leader loses the file together with the snapshot, and the position is replicated as always. No stored format changed.

**Rejected.** Refusing the command rests on an estimate, and leaves no way to copy the table. A second binlog reader for the table cannot resolve a cascade through a middle table, whose rows have moved on by then.

**Cost.** The first half retention of work is repeated, after a leader change too. Other tables wait for such a copy, DDL on its table restarts it, and the file is bounded only by the disk.

**Test.** `test/repro/regression/single_snapshot_outlasts_retention.py`.
