"""While the old source lags, a valid CREATE TABLE after ALTER DATABASE gets error 1235. --control lets the source catch up first."""
import time

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def run_creation() -> None:
    source = MySQL()
    source.query("CREATE DATABASE shop CHARACTER SET latin1", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
    cluster = Cluster(1)
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node, reader = cluster.nodes[0], source.connect()
    query(reader, "BEGIN", "SELECT * FROM shop.orders")  # The applier waits for this reader.
    node.query("ALTER TABLE shop.orders ADD note INT", "ALTER DATABASE shop CHARACTER SET utf8mb4")
    if IS_CONTROL:
        reader.close()
        time.sleep(3)
    try:
        node.query("CREATE TABLE shop.cities (id INT PRIMARY KEY, name VARCHAR(20) DEFAULT 'Łódź')")
    except pymysql.MySQLError as error:
        expect(False, f"CREATE TABLE failed: {error}")


run_scenario(run_creation)
