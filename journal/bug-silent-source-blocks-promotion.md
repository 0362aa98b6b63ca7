# A source that goes silent during the stream's setup blocks the promotion

**Found by** an independent model's test, in about half of its runs.

**Showed.** A TCP relay before the source stopped forwarding just after a new leader had opened its binlog stream, and kept its connections open. The leader did not apply its relay log, and `promote` failed each time.

**Cause.** The queries of that setup have no timeout. One goroutine dump showed the session settings of the connection that `readBinlogEnd` opens.

**Still open.** No fix was attempted. One timeout for the whole setup would also end a legitimate search of a large binlog, so each query needs its own.
The finder's script is racy and takes a minute, so it is not kept.
