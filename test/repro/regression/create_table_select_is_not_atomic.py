"""DDL-1: CREATE TABLE ... SELECT is all or nothing, beside a concurrent insert and across a leader change."""
import time
from concurrent.futures import ThreadPoolExecutor

import pymysql

from harness import IS_CONTROL, Cluster, Server, expect, run_scenario


def try_query(server: Server, statement: str) -> list[tuple] | int:
    """Returns the rows or the error number."""
    try:
        return server.query(statement)
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    cluster, pool, violations = Cluster(), ThreadPoolExecutor(), []
    node = cluster.get_followers()[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 1), (2, 2), (3, 3), (4, 3)")

    creation = pool.submit(try_query, node, "CREATE TABLE d.failing (UNIQUE (n)) SELECT n + SLEEP(1) AS n FROM d.t")
    time.sleep(1.5)
    if IS_CONTROL:
        creation.result()
    insertion = try_query(node, "INSERT INTO d.failing VALUES (100)")
    assert creation.result() == 1062, creation.result()
    if insertion == [] and (rows := try_query(node, "SELECT * FROM d.failing")) != [(100,)]:
        violations.append(f"an acknowledged insert was dropped with the table (the read gives {rows})")

    statement = "CREATE TABLE IF NOT EXISTS d.archive SELECT id + SLEEP(1) AS id FROM d.t"
    creation = pool.submit(try_query, node, statement)
    time.sleep(1.5)
    if not IS_CONTROL:
        cluster.run("member", "transfer-leader")
    if outcome := creation.result():
        node.query(statement)
    if (rows := node.query("SELECT COUNT(*) FROM d.archive")) != [(4,)]:
        violations.append(f"after error {outcome} and a successful retry, the table has {rows[0][0]} of 4 rows")
    expect(not violations, "; ".join(violations))


run_scenario(scenario)
