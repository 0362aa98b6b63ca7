"""A load from MySQL 5.7.20 copies every row although the server ends scans early beside inserts and other sessions' range queries."""
import threading

from harness import Cluster, MySQL, expect, query, run_scenario, wait_until

WAREHOUSE_COUNT = 8
TABLES = {
    "composite": ", PRIMARY KEY (warehouse, number))",
    "partitioned": ", PRIMARY KEY (warehouse, number)) PARTITION BY HASH (number) PARTITIONS 2",
    "single": ", PRIMARY KEY (id))",
}


def insert_orders(source: MySQL, numbers: range) -> None:
    for table in TABLES:
        for warehouse in range(WAREHOUSE_COUNT):
            source.query(f"INSERT INTO d.{table} VALUES " + ", ".join(f"({warehouse}, {number}, {warehouse * 10000 + number})" for number in numbers))


def leave_stale_flags(connection, is_done: threading.Event) -> None:
    while not is_done.wait(0.05):
        query(connection, "SELECT * FROM d.single WHERE id >= 2994 AND id < 3100 LIMIT 6",
              "SELECT * FROM d.composite WHERE warehouse = 0 AND number >= 2994 AND number < 3100 LIMIT 6")


def scenario() -> None:
    source, cluster = MySQL(["table_open_cache_instances=1"], prefix_variable="MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", *(f"CREATE TABLE d.{table} (warehouse INT, number INT, id INT{keys}" for table, keys in TABLES.items()))
    insert_orders(source, range(3000))
    application, is_done = source.connect(), threading.Event()
    query(application, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
    cluster.run("migrate", "start", "--source", source.url, "--max-rate", "90KB")
    wait_until(lambda: cluster.get_status()["migration"].get("load", {}).get("read_rows"), "the first rows")
    threading.Thread(target=leave_stale_flags, args=(application, is_done), daemon=True).start()
    insert_orders(source, range(3000, 5000))
    cluster.run("migrate", "wait")
    is_done.set()
    for table in TABLES:
        actual = cluster.nodes[0].query(f"SELECT COUNT(*) FROM d.{table}")[0][0]
        expect(actual == WAREHOUSE_COUNT * 5000, f"the cluster has {actual} rows of {table}")


run_scenario(scenario)
