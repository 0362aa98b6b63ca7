"""After a failover of the source, a cutover under continuous DDL refuses a trigger that only the promoted replica has."""
import contextlib
import sys
import threading
import time

import pymysql
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario

TABLE_COUNT, DDL_INTERVAL = 300, 0.01


def repeat_ddl(source: MySQL) -> None:
    statement = "CREATE OR REPLACE VIEW d.v AS SELECT * FROM d.t0" if "--view" in sys.argv else "CREATE TABLE IF NOT EXISTS d.t1 (id INT PRIMARY KEY)"
    with contextlib.suppress(pymysql.MySQLError), source.connect() as connection:
        while True:
            query(connection, statement)
            time.sleep(DDL_INTERVAL)


def scenario() -> None:
    source, replica, cluster = MySQL(), MySQL(), Cluster(1)
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {source.port}, SOURCE_USER = 'admin', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1", "START REPLICA")
    source.query("CREATE DATABASE d", *(f"CREATE TABLE d.t{index} (id INT PRIMARY KEY)" for index in range(TABLE_COUNT)))
    cluster.follow(source)
    replica.query(f"SELECT WAIT_FOR_EXECUTED_GTID_SET('{source.query('SELECT @@gtid_executed')[0][0]}')", "STOP REPLICA", "RESET REPLICA ALL")
    source.kill()
    cluster.run("migrate", "resume", "--source", replica.url)
    cluster.run("migrate", "wait")
    cluster.run("migrate", "verify")
    replica.query("SET sql_log_bin = 0", "CREATE TRIGGER d.increment_id BEFORE INSERT ON d.t7 FOR EACH ROW SET NEW.id = NEW.id + 1")
    if not IS_CONTROL:
        threading.Thread(target=repeat_ddl, args=(replica,), daemon=True).start()
    time.sleep(1)
    result = cluster.run("migrate", "cutover", "--timeout", "100s", check=False)
    print(result.stdout, result.stderr[-300:])
    expect(result.returncode and "increment_id" in result.stderr, f"exit code {result.returncode}: {result.stderr}")


run_scenario(scenario)
