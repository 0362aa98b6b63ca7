# An event gets several late runs (open)

**Found by** `TestMySQLWithoutOptionFilesUnderFaults` on saturated cores. Both seeds reported "event repeated a run" just after a rollback, in one of two runs.

**Cause.** `ResumeSourceEvents` repeats while scheduled times pass. An event whose next time passes meanwhile gets a second late run, and keeps the first, which waits for the scheduler.
Both start at once. They stand for different times, so P11 holds, but the manual promises only the last missed time, and the suite's checker relies on that.
That takes a scheduler that is off for a whole interval. The test's runs were not kept, so this cause is inferred from their times.

**Fix.** Not attempted. One pending late run for each event would also bound the loop, which keeps the scheduler off.

**Test.** `slow_source_gets_several_late_runs.py` shows the second late runs, as an expected failure.
