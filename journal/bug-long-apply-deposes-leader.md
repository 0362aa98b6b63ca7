# A long apply deposed its own leader

Found by an independent model's test.

Only completed entries counted as progress. An entry with bulk files may now take twice as long as on the fastest other voter, and up to 10 minutes. Counting rows was rejected, because the sync of a large binlog shows no progress either. If such an apply hangs on all nodes, its client waits that long.

**Test.** `TestLongApplyOfFilesKeepsTheLeadership`.
