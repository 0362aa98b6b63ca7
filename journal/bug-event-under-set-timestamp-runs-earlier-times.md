# An event that was created under `SET timestamp` ran times from before its creation

**Found by** an independent model's test. `EVERY 1 MINUTE` ran five times at once.

**Cause.** The time since which an event is active came from the session's variable, and the scheduler runs the missed times of the last 5 minutes.

**Fix.** That time is the clock's if the variable is set. This also covers `ALTER EVENT ... ENABLE` and a future timestamp. The schedule still uses the session's time, as in MySQL.

**Test.** `event_under_set_timestamp_runs_earlier_times.py`. **Cost.** None.
