# A file's quorum was counted in an outdated configuration

Found by an independent model's test.

A member was replaced between the transfer of a file and its proposal. See [the shared cause](bug-acknowledged-file-on-one-member.md).

**Test.** `TestProposalCountsTheCopiesOfItsFilesAmongTheCurrentVoters`.
