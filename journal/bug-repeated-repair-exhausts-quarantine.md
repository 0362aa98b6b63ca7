# A brief disk fault filled the quarantine

Found by the fault suite (`TestTakeoverUnderFaults`).

**Symptom.** Under "flip bytes being written", a node sometimes exited with "replace the disk" within seconds.

**Cause.** Each repair began at once, so a fault of two seconds could corrupt five replacements.

**Fix.** A start waits 0.5 s with one version in a quarantine, and four times as long with each further one.

**Test.** `TestStartDelayGrowsUntilARepairIsComplete`. The failure of the fault suite was too rare to compare.

**Cost.** A restart during a repair is delayed.
