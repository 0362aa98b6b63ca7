# A load or an exclusion leaves no gap marker

**Found by** an independent model's test, `second_load_bypasses_standby_and_replay.py`.

**Symptom.** Also `replay_keeps_rows_of_table_excluded_later`. A replay and a standby passed over a second load from an idle source, and over the drop of an excluded table.

**Cause.** The binlog's gaps were derived from the source's GTID set, which neither changes.

**Fix.** An exclusion logs a gap marker. So does the end of a load whose GTIDs an earlier copy can all have.

**Siblings and alternatives.** With the marker alone, the standby still passed in one of five runs. A stream could read the marker before the node had published the state with its record, so it now waits for that state. Recopies and discards had the same race.

**Tests.** Both scripts.

**Cost.** One more empty transaction in those cases.
