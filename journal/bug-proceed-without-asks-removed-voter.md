# `member proceed-without` asked a removed voter

**Found by** an independent model's test.

**Showed.** The command that the status printed failed with "connection refused" from a removed node, if another removed node was running.

**Cause.** Without a leader, the commands took the status with the most members. After a removal that is the oldest one.

**Fix.** A status has its `membership_version`, and the newest counts. `transload status` shows that view too.

**Test.** `proceed_without_asks_removed_voter.py`. It failed in 2 of 10 runs without the fix, since the removed node often exits first.

**Cost.** None.
