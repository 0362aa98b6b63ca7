"""MIG-24: on MySQL 5.7, sessions that drop hundreds of temporary tables a second do not make the cutover time out.

MySQL 5.7.20 logs each DROP TEMPORARY TABLE with a GTID despite super_read_only, so its GTID set keeps growing.
The loops run in the server, so that a paused client cannot interrupt them. --control omits the DROP.
"""
import contextlib
import threading

import pymysql
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

SESSION_COUNT = 4


def repeat_report(source: MySQL) -> None:
    with contextlib.suppress(pymysql.MySQLError):
        source.query("CALL d.repeat_report()")


def scenario() -> None:
    source = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX")
    cluster = Cluster(1)
    cleanup = "DO 0" if IS_CONTROL else "DROP TEMPORARY TABLE staging"
    source.query("CREATE DATABASE d", *(f"CREATE TABLE d.t{index} (id INT PRIMARY KEY AUTO_INCREMENT)" for index in range(300)),
                 f"CREATE PROCEDURE d.repeat_report() LOOP CREATE TEMPORARY TABLE IF NOT EXISTS staging (id INT); {cleanup}; DO SLEEP(0.001); END LOOP")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    for _ in range(SESSION_COUNT):
        threading.Thread(target=repeat_report, args=(source,), daemon=True).start()
    wait_until(lambda: int(source.query("SHOW GLOBAL STATUS LIKE 'Com_call_procedure'")[0][1]) >= SESSION_COUNT, "the sessions")
    result = cluster.run("migrate", "cutover", "--source-restarts-read-only", "--timeout", "30s", check=False)
    expect(result.returncode == 0, result.stderr[-400:])


run_scenario(scenario)
