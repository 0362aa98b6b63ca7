"""What the binlog does not carry reaches neither the cluster nor MySQL's own replica, and `verify` then finds the rows.

The cases are a row that is changed with sql_log_bin=0, and a named lock. A cascade that the source skips is wrong only on the replica.
"""
import signal

import pymysql

from harness import PASSWORD, Cluster, MySQL, Violation, expect, query, run_scenario, wait_until


def check_scenario() -> None:
    source, replica, cluster = MySQL(), MySQL(), Cluster(1)
    node = cluster.nodes[0]
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {source.port}, SOURCE_USER = 'admin', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_AUTO_POSITION = 1, SOURCE_SSL = 1", "START REPLICA", "SET PERSIST super_read_only = ON")
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE notes (id INT PRIMARY KEY, n INT)", "CREATE TABLE orders (id INT PRIMARY KEY, total INT)",
                 "CREATE TABLE items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)",
                 "INSERT INTO notes VALUES (1, 1)", "INSERT INTO orders VALUES (1, 1)", "INSERT INTO items VALUES (1)",
                 "ALTER TABLE orders RENAME sales, MODIFY total BIGINT")
    wait_until(lambda: replica.query("TABLE d.sales"), "the replica")
    # Only a process that has executed the ALTER TABLE skips the cascade.
    replica.kill(signal.SIGTERM)
    replica.start()
    cluster.follow(source)

    holder = source.connect()
    query(holder, "DO GET_LOCK('job', 0)", "SET sql_log_bin = 0", "UPDATE d.notes SET n = 2", "SET sql_log_bin = 1", "REPLACE INTO d.sales VALUES (1, 2)")
    state_query = "SELECT (SELECT n FROM d.notes), (SELECT COUNT(*) FROM d.items), GET_LOCK('job', 0)"
    for server, expected in (source, [(2, 1, 0)]), (replica, [(1, 0, 1)]), (node, [(1, 1, 1)]):
        wait_until(lambda: server.query("SELECT 1 FROM d.sales WHERE total = 2"), "the REPLACE")
        if server is node:
            cluster.run("migrate", "wait")
        actual = server.query(state_query)
        expect(actual == expected, f"{server.address}: expected {expected}, actual {actual}")

    expect(cluster.run("migrate", "verify", check=False).returncode == 1, "verify has succeeded")
    try:
        rows = node.query("TABLE d.notes", user="admin")
    except pymysql.MySQLError as error:
        expect(error.args[0] == 1290, f"d.notes: expected error 1290, actual {error}")
    else:
        raise Violation(f"d.notes differs, and the cluster serves {rows}")


run_scenario(check_scenario)
