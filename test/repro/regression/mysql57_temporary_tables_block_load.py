"""A load from MySQL 5.7 completes while a session continuously drops temporary tables."""
import contextlib
import os
import threading
import time

import pymysql
from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

INTERVAL = float(os.environ.get("INTERVAL", "0.05"))


def repeat_report(source: MySQL) -> None:
    with contextlib.suppress(pymysql.MySQLError), source.connect(database="d") as connection:
        while True:
            query(connection, "CREATE TEMPORARY TABLE IF NOT EXISTS staging (id INT)", "DO 0" if IS_CONTROL else "DROP TEMPORARY TABLE staging")
            time.sleep(INTERVAL)


def scenario() -> None:
    source = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX")
    cluster = Cluster(1)
    source.query("CREATE DATABASE d", *(f"CREATE TABLE d.t{index} (id INT PRIMARY KEY AUTO_INCREMENT)" for index in range(1000)))
    threading.Thread(target=repeat_report, args=(source,), daemon=True).start()
    cluster.run("migrate", "start", "--source", source.url)
    result = cluster.run("migrate", "wait", "--timeout", "100s", check=False)
    expect(result.returncode == 0, result.stderr[-300:])


run_scenario(scenario)
