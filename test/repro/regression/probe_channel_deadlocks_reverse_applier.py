"""Under concurrent writes, the start of the channel transload_probe must not deadlock the old source's applier.
A rollback would keep the cluster read-only for its whole timeout, and be aborted.

A starting worker of any channel scans mysql.slave_worker_info with shared locks. It locks the row of worker 1 of the reverse channel,
and waits for that of worker 2. Worker 2 waits for the commit of worker 1, which waits for its row. InnoDB does not see the commit order.

Control: one writer that updates one row, so the applier commits serially.
"""
import contextlib
import threading
import time

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

WRITER_COUNT, ROLLBACK_COUNT = 1 if IS_CONTROL else 8, 4


def write_rows(node: Server, row_id: int) -> None:
    while True:
        with contextlib.suppress(pymysql.MySQLError), node.connect() as connection:
            while True:
                query(connection, f"UPDATE d.t SET counter = counter + 1 WHERE id = {row_id}")
                time.sleep(0.005)
        time.sleep(0.05)


def check_scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL8028_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, counter INT)",
                 "INSERT INTO d.t VALUES " + ", ".join(f"({row_id}, 0)" for row_id in range(WRITER_COUNT)))
    cluster.follow(source)
    for row_id in range(WRITER_COUNT):
        threading.Thread(target=write_rows, args=(cluster.nodes[0], row_id), daemon=True).start()
    for number in range(ROLLBACK_COUNT):
        cluster.run("migrate", "cutover")
        time.sleep(1)
        result = cluster.run("migrate", "rollback", check=False)
        expect(result.returncode == 0, f"rollback {number} failed: {result.stderr}")


run_scenario(check_scenario)
