# A deposed leader stopped the reverse stream

**Found by** an independent model's test.

**Symptom.** Every rollback was refused until a manual `START REPLICA`.

**Cause.** The cutover's check changed channels outside the control session, which a successor kills. Nothing restarted a stopped channel.

**Fix.** The check uses a control session, which also keeps a paused leader from removing its successor's channel. The leader restarts a stopped channel after 30 s, or at once for a rollback.

**Test.** `test/repro/regression/deposed_leader_stops_reverse_stream.py`, `TestCutoverAndRollbackRepairTheirOwnChannels`.

**Cost.** None.
