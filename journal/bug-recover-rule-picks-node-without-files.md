# The rule for `recover` counted entries without their files

Found by an independent model's test.

`recover` drops the log from the first entry that lacks a bulk file. A node's own status now ends its log at the same entry.

**Test.** `test/repro/regression/recover_rule_picks_node_without_files.py`.
