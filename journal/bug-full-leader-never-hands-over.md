# A leader with a full disk never handed over

Found by an independent model's test.

The handover shared a goroutine with a flush that waited for space. The handover, the compaction and the release of pins now have one each. A nearly full node also delays its campaign by up to 2 s, and is the last choice as a successor.

**Test.** `test/repro/full_disk/full_leader_never_hands_over.py`.
