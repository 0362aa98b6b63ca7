"""K17: The leader has received rows and DDL that wait behind a table lock. The source dies, and the leader is killed.
Its successor must apply them before `migrate promote` enables writes.

CUT-12: `promote` applies the transactions that the cluster has received.
Control: the leader stays, and the same commands keep all rows.
"""
import contextlib

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(flags=["--log-level=debug"])
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE TABLE d.keyless (n INT)")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    holder = leader.connect()
    query(holder, "LOCK TABLES d.t READ")
    source.query(*(f"INSERT INTO d.t VALUES ({row_id})" for row_id in range(20)), "INSERT INTO d.keyless VALUES (1), (1)",
                 "ALTER TABLE d.t ADD note VARCHAR(9) DEFAULT 'added'", "XA START 'x'", "DELETE FROM d.keyless LIMIT 1", "XA END 'x'", "XA PREPARE 'x'", "XA COMMIT 'x'")
    [(executed,)] = source.query("SELECT @@gtid_executed")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: any("replicated received" in line and executed in line for line in leader.log_path.read_text().splitlines()), "the relay log")
    source.kill()
    if not IS_CONTROL:
        leader.kill()
    with contextlib.suppress(pymysql.MySQLError):
        query(holder, "UNLOCK TABLES")
    result = cluster.run("migrate", "promote", "--external-fence", "--accept-data-loss", "--accept-differences")
    for table in "t", "keyless":
        rows, expected = follower.query(f"TABLE d.{table}"), [(row_id, "added") for row_id in range(20)] if table == "t" else [(1,)]
        expect(rows == expected, f"d.{table}: expected {expected}, actual {rows}; promote printed {result.stdout + result.stderr!r}")


run_scenario(check_scenario)
