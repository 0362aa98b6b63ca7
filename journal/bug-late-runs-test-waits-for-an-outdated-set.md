# TestLateRunsSurviveALeaderCrash waited for an outdated GTID set

**Found by** two full runs of CI.

**Showed.** `requireCaughtUp` timed out, while the migration was following without a failure and had applied 1-18.

**Cause.** The test was wrong. It read the source's set once, and waited for exactly that set. It did not wait for MySQL's scheduler to drop the expired event `charge2`,
which is one more transaction. In four runs with a probe, the source's final set was 1-18, the set that the failed run had applied. The race itself did not repeat in them.

**Fix.** The test also waits for that drop, and `requireCaughtUp` compares with the source's current set. Both conditions are at least as strict as before.

**Cost.** None.
