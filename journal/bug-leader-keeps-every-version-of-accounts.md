# Finished work stayed reachable

- **Found by:** An independent model's test.
- **Symptom:** The leader's memory grew with the square of the number of accounts. Each idle connection kept the last row that it had written.
- **Cause:** Locks remember the `Future` of their last commit, which kept its whole state. A session kept its finished transaction.
- **Fix:** A `Future` has no state; its two users keep what they need until the commit. A session forgets the transaction when its last statement ends. The report suspected the arena of cells, which holds only bytes.
- **Siblings:** Old catalogs were kept in the same way. An idle session still keeps its last statement's text.
- **Tests:** `leader_keeps_every_version_of_accounts.py`, `idle_connections_keep_last_written_row.py`.
- **Cost:** None.
