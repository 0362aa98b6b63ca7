# The way back to MariaDB

## Problem

A rollback needs each of the cluster's transactions on the old source exactly once, through crashes of either side. MariaDB cannot ask for a set of
MySQL GTIDs, and the cluster's file offsets mean nothing to a server that has crashed.

## Options

| Option | Result |
|---|---|
| MariaDB as a replica by GTID, with converted events | Built, and it failed at the first connection. MariaDB 10.11 falls back to file positions if the handshake announces a version below 10, and a node announces its version before it knows the account. |
| MariaDB as a replica by position | Its relay log position is not atomic with the rows, so a restart repeats transactions before any leader can intervene. |
| A second port that announces version 10 | Not built. It needs a firewall rule and a CA on the source. Without `log_slave_updates`, which is off by default and needs a restart, a crash could also repeat DDL, and the source's replicas would get nothing. |
| **The leader executes `BINLOG` statements** | Chosen. The source logs them as a client's, so `gtid_binlog_pos` is atomic with rows and DDL, and `gtid_strict_mode` refuses a repetition. |

## Design

- **One session, with shared commits.** A commit for each transaction would cost two syncs. The leader sends all complete transactions that are waiting,
  up to 1 MiB, as one, under the last one's number. The stream after a rollback fills the gaps, as it does for any domain.
- **Tables outside InnoDB.** MariaDB logs such a statement at once, which would consume the pending GTID while the rest of the transaction can still be lost.
  A sequence number is therefore the cluster's number times 2^20, and the low bits count those statements, which run on a second session.
  A leader's crash repeats none of them. One that fails halfway is logged too, so a replayer that resumes after such a statement has its table compared.
- **No commit without a GTID.** MariaDB logs nothing for rows that stay as they are. The leader checks `@@last_gtid`, and otherwise logs a statement without effect.
- **One writer.** The session holds a named lock. A successor ends the control session first and the holder second, and a leader reads the position
  on its control session after it has the lock.
- **Comparisons** use the replicated limit of [managed sources](managed-sources.md), since the leader reads the binlog with the reverse stream's account.

## Results

With 64 sysbench clients (`oltp_write_only`) on three nodes of one busy host, the cluster committed 5,022 tx/s for 15 s. MariaDB, with both syncs on, stayed at most
1,148 transactions behind. It used 0.12 ms of CPU for each transaction, which bounds one session at about 8,600 tx/s of that kind. The rollback then took 0.36 s. This is one run.

WordPress 6.1 and MediaWiki 1.39, whose `searchindex` is MyISAM, were taken over under their writes, ran on a follower, and were rolled back. A leader was killed after the
start, in the stream, and under the cluster's traffic. A separate comparison of the 70 tables found every node equal to the source after the cutover, after the rollback,
and after further writes. Each of the 344 acknowledged posts and 62 pages existed once. That script is not in the repository.

The fault suite passes on MariaDB and on the managed profile. One rollback from MariaDB took 105 s there, before the fixes of the annotations and of the
[metadata locks](mariadb.md#what-the-tests-found). Its log was not kept, and it has not recurred.

## Wrong guesses

- The first feed left the gaps of the cluster's domain unfilled, because the stream omits those transactions anyway. A comparison's watch for DDL waits
  for every number, so `migrate verify` never ended once two transactions had shared a commit.
- `binlog_annotate_row_events` is on by default, and logged the whole statement before each of its rows events. Every test passed, but under load the source applied about
  100 tx/s and wrote 29 GB in 45 s. The session turns it off.

## Not done

- DDL is limited as for MySQL 5.7, and account statements are refused. Each needs a translation in the other direction.
- The leader does not rebuild a table whose definition differs, for the same reason.
- A managed MariaDB has neither `SUPER` nor `READ_ONLY ADMIN`, and so no rollback.
