# A large schema stopped the load without a remedy

Found by an independent model's test.

The catalog commits in one log entry. The preflight now measures it and refuses. Several entries would need a stage for a partial catalog, which earlier releases could not resume.

**Test.** `test/repro/regression/large_schema_exceeds_log_entry.py`.
