# The rule for `recover` ignored terms

Found by an independent model's test.

The highest log index could be that of a deposed leader. `status` now shows the term of the last entry, and the rule compares that first.

**Test.** `test/repro/regression/recover_rule_picks_deposed_leader.py`.
