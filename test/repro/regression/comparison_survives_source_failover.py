"""A cutover compares the rows and the schema of a promoted replica, although `verify` has found the former source equal."""
import contextlib
import threading

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario, wait_until

STATEMENTS = ["DELETE FROM d.t WHERE id = 2"]


def repeat_ddl(server: MySQL) -> None:
    with contextlib.suppress(pymysql.MySQLError), server.connect() as connection:
        while True:
            query(connection, "CREATE TABLE IF NOT EXISTS d.other (id INT PRIMARY KEY)", "DO SLEEP(0.01)")


def scenario() -> None:
    primary, replica, cluster = MySQL(), MySQL(), Cluster(1)
    primary.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, code INT)", "INSERT INTO d.t VALUES (1, 1), (2, 1)",
                  "CREATE TABLE d.other (id INT PRIMARY KEY)", *(f"CREATE DATABASE empty{index}" for index in range(30)))
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {primary.port}, SOURCE_USER = 'admin', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1", "START REPLICA")
    wait_until(lambda: replica.query("SELECT * FROM d.t"), "the replica")
    if IS_CONTROL:
        primary.query(*STATEMENTS)
    else:
        replica.query("SET sql_log_bin = 0", *STATEMENTS)
    cluster.follow(primary)
    cluster.run("migrate", "verify")
    wait_until(lambda: replica.query("SELECT @@gtid_executed") == primary.query("SELECT @@gtid_executed"), "the replica")
    primary.kill()
    replica.query("STOP REPLICA", "RESET REPLICA ALL")
    cluster.run("migrate", "resume", "--source", replica.url)
    replica.query("INSERT INTO d.t VALUES (3, 3)")
    result = cluster.run("migrate", "cutover", check=IS_CONTROL)
    expect(IS_CONTROL or "row (id=2) is only in the cluster" in result.stderr, f"exit code {result.returncode}: {result.stderr}")
    if not IS_CONTROL:
        cluster.run("migrate", "recopy", "--tables", "d.t")
        replica.query("SET sql_log_bin = 0", "CREATE TABLE d.extra (id INT PRIMARY KEY)")
        result = cluster.run("migrate", "cutover", check=False)
        expect("`extra` is missing in the cluster" in result.stderr, f"exit code {result.returncode}: {result.stderr}")
        cluster.run("migrate", "recopy", "--tables", "d.extra")
        cluster.run("migrate", "verify")
        threading.Thread(target=repeat_ddl, args=(replica,), daemon=True).start()
        cluster.run("migrate", "cutover", "--timeout", "100s")


run_scenario(scenario)
