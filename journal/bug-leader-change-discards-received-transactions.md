# A leader change discarded the received transactions of a lost source (K17)

**Found by** a review of the known limits (`leader_change_discards_received_transactions.py`).

**Showed.** The source died while 20 transactions waited behind a table lock. After `member transfer-leader`, `promote` lacked them.

**Cause.** The backlog is only in the leader's memory.

**Fix.** Before each planned leader change, a leader with a backlog probes the source. If that does not answer, it applies the backlog first, for up to 15 s, and revokes table locks as a cutover does.
If some remains, `transfer-leader` and an optional handover are refused. A stop logs it.

**Still open.** A crash of the leader after the source's (`leader_crash_discards_received_transactions.py`). Surviving that needs the unapplied events in the Raft log, which was not attempted. `promote` requires `--accept-data-loss` then.

**Tests.** The script, and `leader_stop_discards_received_transactions.py`. **Cost.** One login to the source before a planned change under load.
