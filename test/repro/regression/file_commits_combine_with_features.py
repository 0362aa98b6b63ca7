"""Transactions above 4 MiB commit as files. Every node, the old source, a MySQL replica and a replayed backup get MySQL's result."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import DIRECTORY, PASSWORD, TRANSLOAD, Cluster, MySQL, Server, expect, run_scenario

SCHEMA = [
    "CREATE DATABASE d", "USE d",
    "CREATE TABLE seed (id INT PRIMARY KEY, payload TEXT)",
    "INSERT INTO seed WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 600) SELECT n, REPEAT(MD5(n), 250) FROM s",
    "CREATE TABLE keyless (id INT, payload TEXT CHARSET latin1, KEY (id))",
    "CREATE TABLE parent (id INT PRIMARY KEY, code INT UNIQUE, payload TEXT)",
    "CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, payload TEXT, FOREIGN KEY (parent_id) REFERENCES parent (id) ON UPDATE CASCADE ON DELETE CASCADE)",
    "CREATE TABLE parts (id INT PRIMARY KEY, payload TEXT, size INT AS (LENGTH(payload) + id), KEY (size)) PARTITION BY HASH (id) PARTITIONS 3",
    "CREATE TABLE audit (id INT PRIMARY KEY AUTO_INCREMENT, payload TEXT)",
    "CREATE TRIGGER record_delete AFTER DELETE ON parts FOR EACH ROW INSERT INTO audit VALUES (OLD.id, OLD.payload)",
]
TRANSACTIONS = [
    ["INSERT INTO keyless SELECT id % 7, REPEAT('é', 8000) FROM seed", "DELETE FROM keyless WHERE id = 1 LIMIT 9"],
    ["UPDATE keyless SET id = id + 1", "SAVEPOINT s", "DELETE FROM keyless", "ROLLBACK TO s", "DELETE FROM keyless WHERE id = 3 LIMIT 5"],
    ["INSERT INTO parent SELECT id, id, '' FROM seed", "INSERT INTO child SELECT id, id, payload FROM seed"],
    ["UPDATE parent SET id = id + 1000"],
    ["UPDATE parent SET code = -code, payload = REPEAT('p', 4000)", "UPDATE parent SET code = 601 + code", "REPLACE INTO parent VALUES (1001, 1, 'r')"],
    ["DELETE FROM parent WHERE id > 1020"],
    ["INSERT INTO parts (id, payload) TABLE seed", "UPDATE parts SET id = id + 1000"],
    ["PREPARE s FROM 'DELETE FROM parts WHERE id > 1100'", "EXECUTE s"],
    ["SET foreign_key_checks = 0", "INSERT INTO child SELECT id + 5000, -1, payload FROM seed", "SET foreign_key_checks = 1", "DELETE FROM parent WHERE id = 1010"],
]
QUERIES = [f"SELECT id, MD5(payload) FROM {table} ORDER BY 1, 2" for table in ("keyless", "parent", "child", "parts", "audit")] + [
    f"SELECT {column}, id FROM {table} FORCE INDEX ({column}) WHERE {column} > -9999 ORDER BY 1, 2"
    for table, column in (("keyless", "id"), ("parent", "code"), ("child", "parent_id"), ("parts", "size"))]


def run_transactions(servers: list[Server]) -> None:
    for index, statements in enumerate(TRANSACTIONS):
        servers[index % len(servers)].query("BEGIN", *statements, "COMMIT", database="d")
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda index: servers[index % len(servers)].query(f"INSERT INTO d.audit SELECT id + {index}0000, payload FROM d.seed"), range(1, 7)))


def scenario() -> None:
    source, reference, replica = MySQL(), MySQL(), MySQL()
    cluster, restored, backup = Cluster(), Cluster(1, start=False), str(DIRECTORY / "backup")
    node = cluster.nodes[0]
    for server in source, reference, replica:
        server.query(*SCHEMA)
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.run("backup", "--output", backup)
    replica.query("RESET BINARY LOGS AND GTIDS", f"SET GLOBAL gtid_purged = '{node.query('SELECT @@gtid_executed')[0][0]}'",
                  f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {cluster.nodes[2].port}, SOURCE_USER = 'root', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1", "START REPLICA")
    run_transactions([reference])
    run_transactions(cluster.nodes)
    gtids = node.query("SELECT COUNT(*) FROM d.audit", "SELECT @@gtid_executed")[0][0]
    expect(replica.query(f"SELECT WAIT_FOR_EXECUTED_GTID_SET('{gtids}', 90)") == [(0,)], f"the replica stopped: {replica.query('SHOW REPLICA STATUS')}")
    subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", node.url], check=True)
    restored.start()
    cluster.run("migrate", "rollback")
    for statement in QUERIES:
        expected = reference.query(statement, database="d")
        for server in *cluster.nodes, source, replica, *restored.nodes:
            expect(server.query(statement, database="d") == expected, f"{server.data_directory.name} differs from MySQL in {statement}")


run_scenario(scenario)
