"""The freeze of a rollback must not scan a whole table while clients write rows whose generated STR_TO_DATE is a zero date.

With a large table, the rollback would time out. Control: the dates are valid.
"""
import contextlib
import threading
import time

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

ROW = "('2024-01-02')" if IS_CONTROL else "('0000-00-00')"


def insert_rows(server: Server, row_count: int) -> None:
    server.query("INSERT INTO d.t (input) VALUES " + ", ".join([ROW] * row_count))


def insert_steadily(node: Server) -> None:
    while True:
        with contextlib.suppress(pymysql.MySQLError):
            insert_rows(node, 1)
        time.sleep(0.01)


def scenario() -> None:
    source, cluster = MySQL(["sql_mode="]), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, input CHAR(10), written_at TIMESTAMP(6) DEFAULT NOW(6), "
                 "day DATE AS (STR_TO_DATE(input, '%Y-%m-%d')) STORED)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    insert_rows(cluster.nodes[0], 2001)
    threading.Thread(target=insert_steadily, args=cluster.nodes, daemon=True).start()
    source.query("SET GLOBAL log_output = 'TABLE', GLOBAL general_log = ON")
    cluster.run("migrate", "rollback")
    scans = source.query("SELECT event_time FROM mysql.general_log WHERE argument LIKE '%SHA2%FROM `d`.`t`%' AND thread_id <> CONNECTION_ID() "
                         "AND event_time > (SELECT MAX(written_at) FROM d.t)")
    expect(not scans, "the rollback scanned the table after the cluster's last write")


run_scenario(scenario)
