# Consensus tests were reported to fail when their process stalls (K128, not reproduced)

**Found by** [earlier runs on a busy host](bugs-tests.md#t2-tests-fail-on-a-busy-host).

**Tried.** A script stopped the test process for 0.1 to 0.5 s, after each 0.1 to 0.8 s of running.

| Tests | Conditions | Result |
|---|---|---|
| The four that were reported | Three processes on one core | 36 passes of 36 each |
| The whole package | Four runs, three of them at once on four cores | Only `TestEntryInTransitBeyondTheProgressTimeoutIsCommitted` failed, in all four |
| That test | A stop of 0.1 to 0.3 s every 1 to 3 s | 9 passes of 9 |

That test delays only the leader's links. In the one log that was read, the stops raised the leader's median latency above 166 ms, and it handed over as [designed](health-by-comparison.md).
A stop of the whole process expires no election timeout, because the timers count ticks. Starvation of single threads can, and was not simulated. No test was changed.
