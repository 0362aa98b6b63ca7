# `finish` left the channel after a recovery

**Found by** an independent model's test.

**Symptom.** It exited with 0, and the old source kept the channel.

**Cause.** A recovered cluster counts as restored, and forgot that the channel existed.

**Fix.** The record keeps the pending cleanup, with the source's original settings, and `finish` runs it. A channel that still receives follows the original of a backup, and stays. A rollback remains impossible after a recovery.

**Test.** `test/repro/regression/recover_ends_rollback_and_leaves_channel.py`.

**Cost.** None.
