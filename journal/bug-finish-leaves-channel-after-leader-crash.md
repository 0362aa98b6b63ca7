# `finish` left the channel after a leader crash

**Found by** an independent model's test.

**Symptom.** It exited with 0, and the source kept the channel and relaxed settings.

**Cause.** The commit that ended the migration forgot the password before the cleanup.

**Fix.** That commit now schedules the cleanup, which any leader runs for up to 10 s. A second commit forgets the password and records a failure, which the command reports.

**Test.** `test/repro/regression/finish_leaves_channel_after_leader_crash.py`.

**Cost.** `finish` waits 10 s for a source that is down.
