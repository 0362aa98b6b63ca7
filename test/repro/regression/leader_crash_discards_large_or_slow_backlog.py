"""K17: The leader has received a transaction of 20 MB that waits behind a table lock, or DDL that advances slowly. The source dies,
and the leader is killed. Its successor must apply them before `migrate promote` enables writes.

CUT-12: `promote` applies the transactions that the cluster has received.
--without-large-transaction shows the slow DDL alone.
Control: the leader stays, and the same commands keep all rows.
"""
import contextlib
import sys
import time

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

TABLE_COUNT, ROW_COUNT = 60, 200


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(flags=["--log-level=debug"])
    source.query("CREATE DATABASE d", "CREATE TABLE d.large (id INT PRIMARY KEY, body LONGBLOB)", *(f"CREATE TABLE d.t{index} (id INT PRIMARY KEY)" for index in range(TABLE_COUNT)))
    cluster.follow(source)
    cluster.run("migrate", "verify")
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    holders = [leader.connect() for _ in range(TABLE_COUNT)]
    for index, holder in enumerate(holders):
        query(holder, f"LOCK TABLES d.t{index} READ")
    has_large_transaction = "--without-large-transaction" not in sys.argv
    source.query(*(f"TRUNCATE d.t{index}" for index in range(TABLE_COUNT)),
                 "INSERT INTO d.large VALUES " + ", ".join(f"({row_id}, REPEAT('x', {100_000 if has_large_transaction else 1}))" for row_id in range(ROW_COUNT)))
    [(executed,)] = source.query("SELECT @@gtid_executed")

    def is_replicated() -> bool:
        return any("replicated received" in line and executed in line for line in leader.log_path.read_text().splitlines())

    while len(holders) > 1 and not is_replicated():  # The stream advances by one statement for each step.
        holders.pop(0).close()
        time.sleep(0.1)
    deadline = time.monotonic() + (30 if has_large_transaction else 0)
    while not is_replicated() and time.monotonic() < deadline:
        time.sleep(0.1)
    source.kill()
    if not IS_CONTROL:
        leader.kill()
    for holder in holders:
        with contextlib.suppress(pymysql.MySQLError):
            holder.close()
    result = cluster.run("migrate", "promote", "--external-fence", "--accept-data-loss", "--accept-differences")
    [(row_count,)] = follower.query("SELECT COUNT(*) FROM d.large")
    expect(row_count == ROW_COUNT, f"row_count: expected {ROW_COUNT}, actual {row_count}; promote printed {result.stdout + result.stderr!r}")


run_scenario(check_scenario)
