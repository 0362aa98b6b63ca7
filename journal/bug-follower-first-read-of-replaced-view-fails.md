# Through a follower, a first read of a replaced view gets error 1412

Open. Found by an independent model's test, and shown by `test/repro/open/answers/follower_first_read_of_replaced_view_fails.py`.

The leader does not know which views and functions the follower has read, so it assumes all. It could ask for the follower's [metadata locks](bug-reads-take-no-metadata-lock.md). That was rejected without a trial: they end early at `CALL` and `ROLLBACK TO SAVEPOINT`, and earlier releases have none, so a repeated read could then silently return other rows. A fix needs the follower to report every name that the transaction has read.
