# A view with a writing function stopped the load

Found by a tester, on real processes.

SHOW CREATE VIEW fails for it in a read-only transaction. Such a definition is now read on the connection outside the snapshot.

**Test.** `test/repro/regression/view_with_writing_function_stops_load.py`.
