# Five planted bugs had gone stale

**Found by** a run of the planted bugs.

| Test | Cause | Fix |
|---|---|---|
| `TestPlantedMissedDuplicateKey` | Its text still matched, but no longer compiled, because the file had lost an import. | The mutation adds a file of its own. |
| `TestPlantedSpilledTransactionIsPartial/log_entry` | The suite missed the bug. Since d1ab8342 a transaction above 4 MiB commits as files, so the suite's updates of 15 MB never execute the mutated line. | `TestSpilledTransactionThatFitsALogEntryKeepsEveryRow` covers that line, and must fail with the bug. |
| `TestPlantedLocalReadBeforeCatchingUp` | The bug had no effect. The confirmation of a login also keeps a node that has not caught up from answering. | The mutation removes both guards. |
| `TestPlantedReadWithoutReadIndex` | Five checkers reported it, but not as the expected dependency cycle. The bug also loses appends under a mutex row, and the list checker stopped at that first violation. | The checker goes on to search for a cycle among the other transactions, and reports both. |
| `TestPlantedResumeFromReadPosition` | The run failed only by its timeout. The bug struck during the load, which then never ended. Without the bug, the same faults pass. | This test deposes no leader during the load. |

`TestPlantedBugsMatchTheSource` had also skipped the 11 mutations of the switchover, whose paths are constant expressions. It now evaluates them. It does not compile a mutation.

**Limit.** No fault run commits a spilled transaction as a log entry on purpose.
