"""MIG-19: the stream returns to the first server after a switchback, although only it had followed the switchover."""
import contextlib

import pymysql
from harness import PASSWORD, Cluster, Link, MySQL, run_scenario, wait_until


def switch_primary(old: MySQL, new: MySQL, link: Link) -> None:
    executed = old.query("SET GLOBAL super_read_only = ON", "SELECT @@gtid_executed")[0][0]
    new.query(f"SELECT WAIT_FOR_EXECUTED_GTID_SET('{executed}')", "STOP REPLICA", "RESET REPLICA ALL", "SET GLOBAL read_only = OFF")
    link.target_port = new.port


def start_replica(replica: MySQL, primary: MySQL) -> None:
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {primary.port}, SOURCE_USER = 'admin', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1", "START REPLICA")


def scenario() -> None:
    first, second, cluster = MySQL(), MySQL(), Cluster(1)
    first.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    start_replica(second, first)
    link = Link(first.port)
    cluster.run("migrate", "start", "--source", f"mysql://admin:{PASSWORD}@127.0.0.1:{link.port}")
    cluster.run("migrate", "wait")
    first.query("INSERT INTO d.t VALUES (2)")
    wait_until(lambda: cluster.nodes[0].query("SELECT * FROM d.t WHERE id = 2"), "the first server's row")
    switch_primary(first, second, link)
    for (connection_id,) in first.query("SELECT id FROM information_schema.processlist WHERE command LIKE 'Binlog Dump%'"):
        with contextlib.suppress(pymysql.MySQLError):
            first.query(f"KILL {connection_id}")
    start_replica(first, second)
    second.query("INSERT INTO d.t VALUES (3)")
    wait_until(lambda: cluster.nodes[0].query("SELECT * FROM d.t WHERE id = 3"), "the second server's row")
    switch_primary(second, first, link)
    first.query("INSERT INTO d.t VALUES (4)")
    wait_until(lambda: cluster.nodes[0].query("SELECT * FROM d.t WHERE id = 4"), "the row after the switchback")


run_scenario(scenario)
