"""CUT-17: the write freeze of a rollback must not grow with the number of tables.

An upsert of an existing row uses up an AUTO_INCREMENT value that no binlog has, so the freeze runs one ALTER TABLE per such table.
--control uses UPDATE. The variable TABLE_COUNT sets the size.
"""
# Depends on timing.
import os
import threading
import time

import pymysql
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

TABLE_COUNT = int(os.environ.get("TABLE_COUNT", "1500"))
MAX_FREEZE_SECONDS = 2


def check_freeze() -> None:
    source = MySQL()
    tables = [f"shop.settings{index}" for index in range(TABLE_COUNT)]
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.probe (id INT PRIMARY KEY, n INT)", "INSERT INTO shop.probe VALUES (1, 0)",
                 *(f"CREATE TABLE {table} (id INT PRIMARY KEY AUTO_INCREMENT, name INT UNIQUE, n INT)" for table in tables),
                 "BEGIN", *(f"INSERT INTO {table} (name, n) VALUES (1, 0)" for table in tables), "COMMIT")
    cluster = Cluster(1)
    node = cluster.nodes[0]
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node.query(*(f"UPDATE {table} SET n = 1" if IS_CONTROL else f"INSERT INTO {table} (name, n) VALUES (1, 1) ON DUPLICATE KEY UPDATE n = 1" for table in tables))
    write_times, is_done = [time.monotonic()], threading.Event()

    def write_to_either_side() -> None:
        while not is_done.wait(0.05):
            for server in node, source:
                try:
                    server.query("SET innodb_lock_wait_timeout = 1", "UPDATE shop.probe SET n = n + 1")
                    write_times.append(time.monotonic())
                    break
                except pymysql.MySQLError:
                    pass

    threading.Thread(target=write_to_either_side, daemon=True).start()
    result = cluster.run("migrate", "rollback", check=False, timeout=300)
    time.sleep(1.5)
    is_done.set()
    write_times.append(time.monotonic())
    freeze_seconds = max(later - earlier for earlier, later in zip(write_times, write_times[1:]))
    summary = f"neither side accepted a write for {freeze_seconds:.1f} s; the rollback exited with {result.returncode} {result.stderr[-600:]}"
    print(summary)
    expect(result.returncode == 0 and freeze_seconds < MAX_FREEZE_SECONDS, summary)


run_scenario(check_freeze)
