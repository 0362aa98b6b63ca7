# A leader crash skipped the late runs of all events

Suspected by a model that read the code, and then reproduced.

**Symptom.** Daily and hourly events were due within an aborted cutover. The leader crashed while it restored them, and none ran. Nothing reported that.

**Cause.** The leader committed `LastLateRunTime`, which stands for all events, before it created the first late run.

**Fix.** It creates all late runs disabled, then commits that time, and then enables those that have not run. A successor can repeat each step. An event's very last time can still be skipped by a crash between two statements: the one that completes the event, and the one that creates its late run. The other order could run it twice.

**Test.** `TestLateRunsSurviveALeaderCrash`. **Cost.** One more statement for each late run.
