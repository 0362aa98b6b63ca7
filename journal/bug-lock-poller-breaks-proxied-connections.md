# A lock poller broke every proxied connection

Found by an independent model's test.

Each GET_LOCK renewed the session's age, so its node never answered the drain, and the leader ended all its sessions. During a hold, further
calls no longer renew the age, and a drain answers after its timeout at the latest.

**Test.** `test/repro/regression/lock_poller_breaks_proxied_connections.py`, which fails on 443ddc7.
