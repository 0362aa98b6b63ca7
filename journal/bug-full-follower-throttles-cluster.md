# A full follower throttled all writes

Found by an independent model's test.

It pinned the others' logs for a snapshot that it could not store. A member now reports no pin while its disk is exhausted or the snapshot does not fit. It may then need a newer snapshot.

**Test.** `TestMemberWithAFullDiskPinsNoLog`.
