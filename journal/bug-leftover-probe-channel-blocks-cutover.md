# The probe channel blocked the cutover

**Found by** an independent model's test.

**Symptom.** After a source crash during the check, the cutover refused its own channel.

**Cause.** The refusal of appliers preceded the removal of that channel.

**Fix.** The probe, which can receive nothing, is exempt.

**Test.** `TestCutoverAndRollbackRepairTheirOwnChannels`.

**Cost.** None.
