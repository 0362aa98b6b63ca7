# An event got several late runs at the end of a slow rollback

**Found by** `TestMySQLWithoutOptionFilesUnderFaults` on saturated cores, as "event repeated a run". The cause is an independent model's reading, and was reproduced only on the fake source.

**Cause.** While late runs were created, the next time of an event could pass. It then got a second late run, which started together with the first. With an event due in each second, that kept the scheduler off for 20 s.

**Fix.** An event whose late run is waiting gets no other one, except for its very last time. A repeated step finds the enabled late runs by their names.

**The checker** attributed a run on MySQL to the latest scheduled time. A late run that started just after the event's next time, beside the regular run, looked repeated to it.

**Reproduced,** to settle the report of seed 202. The suite's ten events ran on MySQL 8.4, each every 10 s. A rollback was held for 10.5 s, and the scheduler was started 30 to 40 ms before a full second.
The late runs' names showed the missed times 10 to 19, one for each event. In one of three runs, event 0 then had these rows, in seconds from its first time:

| Start | Side | Scheduled time |
|---|---|---|
| 0.821 | Source | 0 |
| 20.005 and 20.047 | Source | 10, as the late run, and 20 |

The checker reported "event 0 repeated a run", although no time ran twice. In the two other runs the late runs started before the full second, and it passed.
So that report can be false when both runs are within a second of a scheduled time just after a rollback. Each run now records the time in the name of its event's late run, if one exists. The checker gives one run to that time, unless it has run before, so every true repetition still fails (`TestLateRunBesideRegularRunIsNoRepetition`).

**Test.** `TestEventGetsOneLateRunIfItsNextTimePassesMeanwhile`. **Cost.** A time that passes during those steps is covered by the earlier late run.
