# LOAD DATA through a follower ignored KILL

Found by an independent model's test.

While the statement waited for a lock, its file filled the link, and the cancellation could not overtake it. Neither could the end of the link after `KILL CONNECTION` or a disconnect.
During an upload, the follower now cancels through the service that `KILL` uses between nodes, and waits for that before the next statement.

**Cost.** A leader of 443ddc7 ignores the request.

**Test.** `test/repro/regression/follower_load_data_ignores_kill.py`, which fails on 443ddc7.
