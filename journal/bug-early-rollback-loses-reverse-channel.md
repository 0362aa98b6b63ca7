# An early rollback lost the reverse channel

**Found by** an independent model's test.

**Symptom.** A rollback just after the cutover was aborted, and so was every later one.

**Cause.** It trusted the status of the previous reverse stream. Probably it then interrupted the creation of the channel, which counted as complete from then on.

**Fix.** A rollback needs a fresh measurement from the running session, and a channel without a configuration is created again.

**Test.** `TestCutoverAndRollbackRepairTheirOwnChannels`.

**Cost.** None.
