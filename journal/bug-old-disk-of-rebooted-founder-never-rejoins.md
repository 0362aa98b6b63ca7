# An old disk of a founder that had rebooted never rejoined

Found by an independent model's test.

`HasLedUnverified`, from [an earlier fix](bug-old-disk-from-single-voter-splits-cluster.md), was never cleared. It now is if the witness shows that the copy precedes the run that added voters. After another reboot nothing shows that, and the node must be started empty.

**Test.** `test/repro/regression/old_disk_of_rebooted_founder_never_rejoins.py`.
