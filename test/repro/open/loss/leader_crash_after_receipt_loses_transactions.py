"""K17: The source dies, and the leader crashes before it has replicated a received transaction that waits behind a table lock.

CUT-12: `promote` applies the transactions that the cluster has received.
Control: the leader stays.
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
    source.query("INSERT INTO d.t VALUES (1)")
    time.sleep(0.1)  # The leader replicates its backlog after a stall of 250 ms.
    source.pause()
    if not IS_CONTROL:
        leader.kill()
    source.kill()
    with contextlib.suppress(pymysql.MySQLError):
        query(holder, "UNLOCK TABLES")
    cluster.run("migrate", "promote", "--external-fence", "--accept-data-loss", "--accept-differences")
    rows = follower.query("TABLE d.t")
    expect(rows == [(1,)], f"rows: expected [(1,)], actual {rows}")


run_scenario(check_scenario)
