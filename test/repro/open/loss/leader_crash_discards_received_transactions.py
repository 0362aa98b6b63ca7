"""K17: The leader has received 20 transactions that wait behind a table lock. The source dies, and the leader is killed.
`migrate promote` can then continue only with --accept-data-loss, and the cluster lacks those transactions.

CUT-12: `promote` applies the transactions that the cluster has received.
Control: the leader stays, and the same commands keep all rows.
"""
# Depends on timing.
import contextlib
import time

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    holder = leader.connect()
    query(holder, "LOCK TABLES d.t READ")
    source.query(*(f"INSERT INTO d.t VALUES ({row_id})" for row_id in range(20)))
    time.sleep(3)
    source.kill()
    if not IS_CONTROL:
        leader.kill()
    with contextlib.suppress(pymysql.MySQLError):
        query(holder, "UNLOCK TABLES")
    time.sleep(2)
    result = cluster.run("migrate", "promote", "--external-fence", "--accept-data-loss")
    row_count = len(follower.query("TABLE d.t"))
    expect(row_count == 20, f"the cluster has {row_count} of 20 received rows; promote printed {result.stdout + result.stderr!r}")


run_scenario(check_scenario)
