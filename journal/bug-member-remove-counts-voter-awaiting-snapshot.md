# A removal counted a voter that awaited a snapshot

Found by an independent model's test.

All writes then failed until the install. See [the shared cause](bug-acknowledged-file-on-one-member.md).

**Test.** `test/repro/regression/member_remove_counts_voter_awaiting_snapshot.py`.
