# A source that went silent during the stream's setup blocked the promotion

**Found by** an independent model's test, in about half of its runs.

**Showed.** A TCP relay before the source stopped forwarding just after a new leader had opened its binlog stream, and kept its connections open. The leader did not apply its relay log, and `promote` failed each time.

**Cause.** Only the binlog stream had a read timeout. Every query on the source relied on TCP keepalive, which a proxy or a paused server answers.

**Fix.** A fixed timeout would end legitimate lock waits and scans. So any query that has received nothing for 20 s tries a new login, and ends with a transient error if that gets no answer in 10 s. That covers the load and the comparison too.

**Remaining.** A proxy that abandons old connections without closing them, while it serves new ones. A load still waits behind a lock on the source, or on a hung dump file; the status names both.

**Test.** `TestUnansweredQueryEndsOnlyWhenLoginsFail`. The finder's script is racy and takes a minute, so it is not kept; it passed 4 of 4 runs.

**Cost.** One login per 20 s for each query that waits. A source that is paused for 30 s ends its pending queries, as it already ended the stream.
