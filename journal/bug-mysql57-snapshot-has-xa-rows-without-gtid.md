# A snapshot of MySQL 5.7 has XA rows without their GTID

This also covers `mysql57_snapshot_without_reload_has_xa_rows_without_gtid`.

**Found by** an independent model's test.

**Symptom.** Clients disconnected after `XA PREPARE`, and other sessions committed. A copy or comparison then reported a difference in an equal table.

**Cause.** In 5.7 such a transaction holds no metadata lock, and its rows become visible before it owns a GTID. The snapshot looked for XA statements only before its readers started, and not at all under table locks.

**Fix.** Between commits, it looks again after they have started. Under a lock, it requires that no XA statement runs before, and that `Com_xa_commit` is unchanged after. It tries again while it holds the lock, within that attempt's timeout.

**Cost.** Up to three more queries on 5.7. **Tests.** Both scripts.
