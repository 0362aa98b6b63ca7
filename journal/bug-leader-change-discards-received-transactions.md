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

**Beyond 32 MiB** (`leader_crash_discards_transaction_over_32_mib.py`). A limit of 512 MiB failed: the record of a transaction of 80 MB exceeds the 64 MiB of a log entry, and every member keeps its records in memory.
Now a transaction that the queue has omitted, and that has waited for 2 s, is read again on a second connection. Its parts are replicated in chunks of 4 MiB under index ID 0, and a last record makes them a segment (`stream/relay_copy.go`).
The ordinary reader is unchanged. Its digest of that transaction must match, so a restored source cannot substitute another. Writing the parts on receipt was rejected: it doubles the log for every large transaction.
The copy stops once the transaction is applied, needs spare space of 512 MiB plus ten times its size, and waits for entry version 11. Its record has a name that earlier builds do not read.
It costs two more transfers and a temporary copy on each node, only for a transaction that waits.
Also run on real processes: mixed writes of 50 MB from 8.4 and 5.7, one row of 39 MB, two copies in a row, a cutover and a discard after a copy, and a standby.
Beside a member of `96ea947` no copy began, and the stream applied the transaction as before.
The first version checked the space chunk by chunk. An independent model's test showed that the Raft log kept the chunks of failed copies, so that a transaction of 60 MB never fitted into 500 MiB.
A first read now measures the size before anything is written (`full_disk/relay_copy_keeps_disk_too_full_for_its_transaction.py`).

**Still open.** No design saves a transaction between its receipt and its replication: the source waits for no acknowledgement, so a leader that dies in that time is equal to one that has received nothing.
That time is up to 500 ms in a stall, and about 2 s otherwise. Beyond 32 MiB it is 2 s plus the copy, which needs the source. `promote` requires `--accept-data-loss` then.

**Tests.** The script, and `leader_stop_discards_received_transactions.py`. **Cost.** One login to the source before a planned change under load.
