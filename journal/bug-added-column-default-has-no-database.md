# DATABASE() and CONNECTION_ID() gave existing rows NULL and 0

**Found by** an independent model's test (`added_column_default_has_no_database.py`, `added_column_default_ignores_session.py`).

**Cause.** A schema change evaluates expressions in a session of its own, which had neither.

**Fix.** That session has the statement's database. `CONNECTION_ID()` for existing rows gets error 1235 before anything changes, because neither a binlog nor a resumed statement has that ID.

**Tests.** The scripts. **Cost.** That refusal.
