# A broken view stopped a recopy

Found by a tester, on real processes.

Since [a table's copy replaces its views](bug-streamed-view-rebinds-names.md), an error of SHOW CREATE VIEW stopped the migration. Each view is now read alone. One that fails keeps its text, or is blocked if it has none.

**Test.** `test/repro/regression/broken_view_stops_migration_at_recopy.py`.
