# A source that hung during a load blocked `pause` and `resume --source`

Found by an independent model's test, which stopped the source's process.

**Cause.** Queries on a snapshot's shared connection ignore their callers' contexts and had no timeout. The readers waited for that connection.

**Fix.** The connection closes when the snapshot's binlog stream is cancelled or has timed out.

**Test.** `test/repro/regression/silent_source_blocks_load.py`. **Cost.** None.
