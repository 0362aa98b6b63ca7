# A full follower blocked a rebooted voter

Found by an independent model's test.

[Incarnations](bug-stale-witness-vouches-for-old-disk.md) caused this before they were released: a node answered a poll only after a write, which waits on a full disk. The number now counts at once in memory, and the answer waits for the write for at most an election timeout. A node that crashes before that write ends forgets the number until the peer connects again.

**Test.** `test/repro/full_disk/full_follower_blocks_rebooted_voter.py`.
