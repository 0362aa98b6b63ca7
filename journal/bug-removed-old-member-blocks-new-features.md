# A removed member blocked new features

Found by an independent model's test.

Its late report was counted forever. Only current members count now.

**Test.** `test/repro/regression/removed_old_member_blocks_new_features.py`.
