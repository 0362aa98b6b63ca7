"""K25: After a load from a drifted --load-from replica, clients read its MyISAM rows until the cutover compares them.

An equal table must become readable, even while it is written.
Control: the replica has not drifted.
"""
import threading

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario, wait_until


def check_scenario() -> None:
    source, replica, cluster = MySQL(), MySQL(), Cluster(1)
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {source.port}, SOURCE_USER = 'admin', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_AUTO_POSITION = 1, SOURCE_SSL = 1", "START REPLICA")
    source.query("CREATE DATABASE d", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT ON d.* TO app",
                 "CREATE TABLE d.counter (id INT PRIMARY KEY, n INT) ENGINE=MEMORY", "INSERT INTO d.counter VALUES (1, 0)",
                 "CREATE TABLE d.t (id INT PRIMARY KEY, balance INT) ENGINE=MyISAM", "INSERT INTO d.t VALUES (1, 100)")
    wait_until(lambda: replica.query("TABLE d.t"), "the replica")
    if not IS_CONTROL:
        replica.query("SET sql_log_bin = 0", "UPDATE d.t SET balance = 999")
    is_stopped = threading.Event()

    def increment_counter() -> None:
        with source.connect() as connection:
            while not is_stopped.wait(0.02):
                query(connection, "UPDATE d.counter SET n = n + 1")

    writer = threading.Thread(target=increment_counter)
    writer.start()
    cluster.run("migrate", "start", "--source", source.url, "--load-from", replica.url)
    result = cluster.run("migrate", "wait", check=False)
    is_stopped.set()
    writer.join()
    expect(result.returncode == 0 or not IS_CONTROL and "--tables d.t" in result.stderr, f"`migrate wait` failed: {result.stderr}")
    expect(cluster.nodes[0].query("SELECT id FROM d.counter", user="app") == [(1,)], "the equal table lacks its row")
    try:
        rows = cluster.nodes[0].query("TABLE d.t", user="app")
        expect(rows == [(1, 100)], f"rows: expected the source's, actual {rows}")
    except pymysql.MySQLError as error:
        expect(not IS_CONTROL and "differs" in str(error), f"the read failed with {error}")
        cluster.run("migrate", "recopy", "--tables", "d.t")
        cluster.run("migrate", "wait")
        expect(cluster.nodes[0].query("TABLE d.t", user="app") == [(1, 100)], "the recopy has not repaired the table")
    cluster.run("migrate", "cutover")


run_scenario(check_scenario)
