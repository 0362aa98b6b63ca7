# A shared read went back in time while following

Found by an independent model's test.

[The view of shared locks](bug-shared-lock-ignored-by-stream.md) could be older than a snapshot that the transaction took later. Plain reads of following databases, and
`gtid_executed`, now use that view too unless a snapshot precedes it. The transaction thus sees a stream that its first lock has stopped.

**Test.** `test/repro/regression/shared_read_goes_back_while_following.py`, which failed before this fix.
