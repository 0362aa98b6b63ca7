# A leader change discarded the received transactions of a lost source (K17)

**Found by** a review of the known limits (`leader_change_discards_received_transactions.py`).

**Showed.** The source died while 20 transactions waited behind a table lock. After `member transfer-leader`, `promote` lacked them.

**Cause.** The backlog is only in the leader's memory.

**Fix.** Before each planned leader change, a leader with a backlog probes the source. If that does not answer, it applies the backlog first, for up to 15 s, and revokes table locks as a cutover does.
If some remains, `transfer-leader` and an optional handover are refused. A stop logs it.

**A crash** (`leader_crash_discards_received_transactions.py`). When the stream has applied nothing for 250 ms, the leader replicates its backlog in records. A leader that cannot reach the source applies them, and `promote` waits for that.
Each record names the applied sets before and after it, so it is used only where it continues the cluster's history. Replicating everything on receipt was rejected: it doubles the log, and applying takes no longer.
That costs up to 32 MiB of memory on each node during a stall.

**Large and slow backlogs** (`leader_crash_discards_large_or_slow_backlog.py`). A transaction that the stream reads in parts ended the relay log, and a stream that advanced at all wrote none, however old its backlog was.
The relay log now joins the parts, and is also written once the oldest transaction has waited for 2 s. A stream that stays that far behind its reader writes each transaction to the log twice.

**Still open.** No design saves a transaction between its receipt and its replication: the source waits for no acknowledgement, so a leader that dies in that time is equal to one that has received nothing.
That time is up to 500 ms in a stall, and about 2 s otherwise. Beyond 32 MiB the leader stops reading, but a larger transaction that it is applying is only on its own disk. `promote` requires `--accept-data-loss` then.

**A failed attempt** for that size (`leader_crash_discards_transaction_over_32_mib.py`). With a limit of 512 MiB, a transaction of 80 MB was still lost: its record exceeds the 64 MiB of a log entry.
Records with parts of a transaction would pass that, but every member keeps its records in memory, so a limit would remain. A fix needs a relay log in replicated files, which was not built.

**Tests.** The script, and `leader_stop_discards_received_transactions.py`. **Cost.** One login to the source before a planned change under load.
