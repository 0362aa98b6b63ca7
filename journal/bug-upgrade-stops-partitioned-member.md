# An upgrade stopped a partitioned member

Found by an independent model's test.

A leader knew a member's entry format only from a report to its own process. The configuration now records it, in a field that earlier releases ignore. A member without a record counts as the oldest release that can hold the current state. New features are therefore refused while a member that was never upgraded is down.

**Test.** `test/repro/regression/upgrade_stops_partitioned_member.py`.
