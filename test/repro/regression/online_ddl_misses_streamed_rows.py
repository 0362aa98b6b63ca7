"""ADD UNIQUE and DROP PARTITION that wait through a rollback and a second cutover fail, or cover a large streamed transaction."""
import concurrent.futures
import contextlib
import time

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

COLUMNS = "(id INT, n INT, body TEXT, PRIMARY KEY (id, n))"
PARTITIONS = "PARTITION BY LIST (n) (PARTITION p0 VALUES IN (0), PARTITION p1 VALUES IN (1))"
STATEMENTS = {
    "uniques": "ALTER TABLE uniques ADD UNIQUE (id)",
    "dropped": "ALTER TABLE dropped DROP PARTITION p0",
}
ID_COUNT = 250


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d")
    for table in STATEMENTS:
        source.query(f"CREATE TABLE d.{table} {COLUMNS} {'' if table == 'uniques' else PARTITIONS}",
                     f"INSERT INTO d.{table} (id, n) VALUES " + ",".join(f"({sign * key}, 0)" for key in range(1000, 3000) for sign in (-1, 1)))
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node = cluster.get_leader()
    holder = node.connect(database="d")
    query(holder, "BEGIN", *(f"SELECT id FROM {table} WHERE id = 1000 FOR UPDATE" for table in STATEMENTS))
    executor = concurrent.futures.ThreadPoolExecutor()
    futures = {table: executor.submit(node.query, statement, database="d") for table, statement in STATEMENTS.items()}
    time.sleep(2)
    cluster.run("migrate", "rollback")
    inserts = [f"INSERT INTO d.{table} VALUES ({key}, {n}, REPEAT('x', 20000))" for table in STATEMENTS for key in range(ID_COUNT) for n in (0, 1)]
    source.query(*(inserts if IS_CONTROL else ["BEGIN", *inserts, "COMMIT"]))
    cluster.run("migrate", "wait")
    cluster.run("migrate", "cutover")
    with contextlib.suppress(pymysql.MySQLError):
        query(holder, "ROLLBACK")
    errors = {table: future.exception() for table, future in futures.items()}
    counts = {table: dict(node.query(f"SELECT n, COUNT(*) FROM d.{table} FORCE INDEX (PRIMARY) GROUP BY n")) for table in STATEMENTS}
    print("errors:", errors, "row counts by n:", counts)
    violations = [] if errors["uniques"] else [f"ADD UNIQUE succeeded over {ID_COUNT} duplicates"]
    violations += [f"`{STATEMENTS[table]}` left the row counts {counts[table]}, expected {{1: {ID_COUNT}}}"
                   for table in list(STATEMENTS)[1:] if not errors[table] and counts[table] != {1: ID_COUNT}]
    expect(not violations, "; ".join(violations))


run_scenario(scenario)
