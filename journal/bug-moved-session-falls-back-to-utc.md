# A moved session fell back to UTC

Found by an independent model's test.

The proxy copied the word `SYSTEM`, which means UTC on the cluster, over the zone that the operator had given the cluster. Pooled connections then stored shifted times.

Where `SYSTEM` is not UTC on the source, a session in the source's default zone now gets the cluster's default. The sibling is a session that chose `SYSTEM`
against another default. Nothing on the cluster stands for that zone, so it ends with 1152.

**Test.** `test/repro/regression/moved_session_falls_back_to_utc.py`, which fails on 443ddc7.
