# An added address blocked the recovery from a power loss

Found by an independent model's test.

The last addition counted as pending, so the poll included learners. Only a change of the voters counts now. See [the shared cause](bug-member-removal-forgotten-after-crash.md).

**Test.** `TestLastMembershipChangeSurvivesAPowerLoss`.
