"""CUT-8, BINLOG-1: the old source follows the cluster's binlog, so that a rollback returns every acknowledged write.

Trigger: the migrated database has a small MyISAM (or MEMORY) table, as MIG-7 allows. After the cutover the application runs a transaction
that it also ran on MySQL: BEGIN, a write to that table, a write to an InnoDB table, COMMIT. Control: both tables are InnoDB.
Expected: the old source applies it and the rollback succeeds, or the cluster refuses the transaction.
Actual: the old source applies the MyISAM row, records the GTID, and stops with error 1837, so a rollback is refused. The next leader change
or restart of the source starts the channel again, which skips the rest of that GTID. The error disappears from the status, the rollback
exits with 0, and the acknowledged InnoDB row is missing on the side that is now writable.
A MyISAM table whose trigger writes another one stops the old source alike. With the InnoDB write first, a replica stops with error 1785.
Cause (proven by reading): internal/server/binlogserver/observe.go:108 logs all rows under one GTID, whatever the engines of their tables.
MySQL gives a non-transactional statement its own GTID, and refuses one after an InnoDB write (1785). The cluster does neither.
internal/migration/completed.go:32 starts the channel again, whatever its error was.
"""
import time

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def build_transaction(number: int) -> list[str]:
    return ["BEGIN", f"INSERT INTO d.visits VALUES ({number})", f"INSERT INTO d.orders VALUES ({number})", "COMMIT"]


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)",
                 f"CREATE TABLE d.visits (id INT PRIMARY KEY) ENGINE={'InnoDB' if IS_CONTROL else 'MyISAM'}")
    cluster.follow(source)
    source.query(*build_transaction(1))
    cluster.run("migrate", "cutover")
    leader = cluster.get_leader()
    try:
        leader.query(*build_transaction(2))
    except pymysql.MySQLError as error:
        print("refused:", error)
    leader.query("INSERT INTO d.orders VALUES (3)")
    expected = leader.query("SELECT id FROM d.orders ORDER BY id")
    time.sleep(2)
    cluster.run("member", "transfer-leader")
    time.sleep(3)
    rollback = cluster.run("migrate", "rollback", check=False)
    actual = source.query("SELECT id FROM d.orders ORDER BY id")
    expect(rollback.returncode == 0 and actual == expected,
           f"the old source has {actual} of {expected}; the rollback exited with {rollback.returncode} {rollback.stderr.strip()}")


run_scenario(scenario)
