"""After a failover behind the source's address, a proxied connection keeps writing to the former primary.

It must end, also while the migration is paused and so does not notice the failover. A new connection reaches the promoted server.

PROXY-1.
Control: no failover, and the connection continues.
"""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, Link, MySQL, expect, query, run_scenario, wait_until


def check_scenario() -> None:
    primary, replica, cluster = MySQL(), MySQL(), Cluster(1)
    node, load_balancer = cluster.nodes[0], Link(primary.port)
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {primary.port}, SOURCE_USER = 'admin', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_AUTO_POSITION = 1, SOURCE_SSL = 1", "START REPLICA")
    primary.query(f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON shop.* TO app", "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
    wait_until(lambda: replica.query("SHOW TABLES FROM shop"), "the replica")
    cluster.run("migrate", "start", "--source", f"mysql://admin:{PASSWORD}@127.0.0.1:{load_balancer.port}")
    cluster.run("migrate", "wait")
    cluster.run("migrate", "proxy", "--enable")
    cluster.run("migrate", "pause")
    old_connection = node.connect(user="app", database="shop")
    expected_source = primary if IS_CONTROL else replica
    replica.query("STOP REPLICA", "RESET REPLICA ALL")
    load_balancer.target_port = expected_source.port
    node.query("INSERT INTO shop.orders VALUES (1)", user="app")
    expected_rows = [(1,)]
    try:
        query(old_connection, "INSERT INTO orders VALUES (2)")
        expected_rows.append((2,))
    except pymysql.MySQLError as error:
        expect(not IS_CONTROL and error.args[0] == 1152, f"the old connection got {error}")
    rows = expected_source.query("TABLE shop.orders")
    expect(rows == expected_rows, f"the source has {rows}, and the proxy has acknowledged {expected_rows}")


run_scenario(check_scenario)
