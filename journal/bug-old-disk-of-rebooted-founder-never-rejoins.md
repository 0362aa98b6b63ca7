# An old disk of a founder that had rebooted never rejoined

Found by an independent model's test.

`HasLedUnverified`, from [an earlier fix](bug-old-disk-from-single-voter-splits-cluster.md), was never cleared. It now is if the [membership stored outside the directory](bug-rebooted-wiped-founder-in-partition-forms-second-cluster.md) shows that the copy precedes the run that added voters.

**Test.** `test/repro/regression/old_disk_of_rebooted_founder_never_rejoins.py`.
