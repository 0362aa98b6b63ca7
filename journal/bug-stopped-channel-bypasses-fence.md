# A stopped channel wrote through the fence

**Found by** an independent model's test.

**Symptom.** MySQL started it at a restart.

**Cause.** The cutover refused only running appliers.

**Fix.** It refuses any foreign channel, unless the fence is external and the channel is stopped. After a promotion or an earlier release's cutover, the leader stops such appliers when it connects.

**Test.** `test/repro/regression/stopped_channel_bypasses_fence.py`.

**Cost.** A promoted replica needs `RESET REPLICA ALL` before the cutover.
