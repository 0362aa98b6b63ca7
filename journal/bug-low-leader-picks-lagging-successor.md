# A nearly full leader tried only one successor

Found by an independent model's test.

It took the first voter with ample space. It now uses `chooseSuccessor`. See [the shared cause](bug-full-leader-never-hands-over.md).

**Test.** `test/repro/full_disk/low_leader_picks_lagging_successor.py`.
