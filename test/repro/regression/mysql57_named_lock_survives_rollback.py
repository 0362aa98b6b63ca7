"""A session of MySQL 5.7 does not keep a named lock through a cutover and a rollback."""
import contextlib

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def scenario() -> None:
    options = ["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates"]
    source, cluster = MySQL() if IS_CONTROL else MySQL(options, "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, balance INT)", "INSERT INTO d.t VALUES (1, 100)")
    cluster.follow(source)
    holder = source.connect()
    balance = query(holder, "DO GET_LOCK('balance', 0)", "SELECT balance FROM d.t")[0][0]
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    cluster.nodes[0].query("DO GET_LOCK('balance', -1)", "UPDATE d.t SET balance = balance + 50")
    cluster.run("migrate", "rollback")
    with contextlib.suppress(pymysql.MySQLError):
        query(holder, f"UPDATE d.t SET balance = {balance + 1}")
    expect(source.query("SELECT balance FROM d.t")[0][0] >= 150, "the cluster's deposit is overwritten")


run_scenario(scenario)
