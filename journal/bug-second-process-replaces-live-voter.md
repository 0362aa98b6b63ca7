# A stray process replaced a paused voter

Found by an independent model's test.

The leader admitted any node that claimed the address of a silent member. It now dials that address, and requires the joining node to answer there.

**Test.** `test/repro/regression/second_process_replaces_live_voter.py`.
