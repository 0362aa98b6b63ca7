# A leader change reset the lag

**Found by** an independent model's test.

**Symptom.** The lag of a paused migration started again at zero.

**Cause.** A new leader knew no commit time of the backlog.

**Fix.** It reads the first unapplied transaction from the source's binlog, at once if the stream is stopped and otherwise after a second without a commit.

**Test.** `test/repro/regression/purge_margin_resets_at_leader_change.py`.

**Cost.** None.
