# A GRANT commits after the DROP of its table

**Found by** an independent model's test, `grant_beside_drop_table_makes_archive_unrestorable.py`.

**Symptom.** Also `grant_beside_drop_table_stops_old_source`. The replay and the old source rejected the GRANT with error 1146.

**Cause.** The statement checked the catalog, but its commit had no condition on it.

**Fix.** Every account statement is conditional on the catalog version, and is repeated if that changed. A replay skips the check, so the archives of 96ea947 restore.

**Siblings and alternatives.** Routines, columns and the check of definers read the same catalog.

**Tests.** Both scripts.

**Cost.** An account statement is planned again after concurrent DDL.
