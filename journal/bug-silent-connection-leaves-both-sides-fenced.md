# A silent connection left both sides fenced

**Found by** an independent model's test (`silent_connection_leaves_both_sides_fenced.py`).

**Showed.** The path dropped the leader's connection without a reset while a rollback unfenced the source. Neither side accepted writes for over 75 s.

**Cause.** The phases that unfence the source had no timeout, because they must not give up.

**Fix.** Each try has one of 10 s, which doubles after an expiry. The steps are idempotent, and a new session ends the old one.

**Test.** The script. **Cost.** An unfencing of over 10 s reconnects.
