# A frequent event skips times in an abort or rollback

Open, and documented. Found while fixing the same for longer intervals.

**Cause.** MySQL never runs the times that pass while its scheduler is off. The leader runs the last one late only for an interval of a minute or more.

**Why it stays.** A late run cannot tell which time it stands for, and would start within seconds of the next regular run. Running every missed time would start a burst of concurrent bodies on the source. An event that has no further time does get its late run (`TestLateRunsSurviveALeaderCrash`).

**Test.** `test/repro/open/limits/frequent_event_skips_times_in_abort.py`.
