# An event got several late runs at the end of a slow rollback

**Found by** `TestMySQLWithoutOptionFilesUnderFaults` on saturated cores, as "event repeated a run". The cause is an independent model's reading, and was reproduced only on the fake source.

**Cause.** While late runs were created, the next time of an event could pass. It then got a second late run, which started together with the first. With an event due in each second, that kept the scheduler off for 20 s.

**Fix.** An event whose late run is waiting gets no other one, except for its very last time. A repeated step finds the enabled late runs by their names.

**Remaining.** The fault test's checker attributes a run on MySQL to the latest scheduled time. A single late run that starts just after the event's next time, beside the regular run, would also look repeated to it.

**Test.** `TestEventGetsOneLateRunIfItsNextTimePassesMeanwhile`. **Cost.** A time that passes during those steps is covered by the earlier late run.
