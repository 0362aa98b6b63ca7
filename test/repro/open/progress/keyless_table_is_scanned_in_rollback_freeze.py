"""The freeze of a rollback scans a written table without a key whose stored generated column has a quotient. With a large table, the rollback times out.

Control: the table has a primary key.
"""
# Depends on timing.
import contextlib
import threading
import time

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario, wait_until


def insert_steadily(node: Server) -> None:
    while True:
        with contextlib.suppress(pymysql.MySQLError):
            node.query("INSERT INTO d.t (n) VALUES (1)")
        time.sleep(0.01)


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", f"CREATE TABLE d.t (id INT AUTO_INCREMENT, {'PRIMARY KEY' if IS_CONTROL else 'KEY'} (id), n INT, "
                 "written_at TIMESTAMP(6) DEFAULT NOW(6), quotient DECIMAL(20, 10) AS (n / 3) STORED)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    threading.Thread(target=insert_steadily, args=cluster.nodes, daemon=True).start()
    wait_until(lambda: source.query("TABLE d.t"), "the reverse stream")
    source.query("SET GLOBAL log_output = 'TABLE', GLOBAL general_log = ON")
    cluster.run("migrate", "rollback")
    scans = source.query("SELECT event_time FROM mysql.general_log WHERE argument LIKE '%SHA2%FROM `d`.`t`%' AND thread_id <> CONNECTION_ID() "
                         "AND event_time > (SELECT MAX(written_at) FROM d.t)")
    expect(not scans, "the rollback scanned the table after the cluster's last write")


run_scenario(check_scenario)
