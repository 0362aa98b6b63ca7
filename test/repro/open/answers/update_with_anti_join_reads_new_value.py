"""SQL-1: an UPDATE with a subquery stores MySQL's values, or gets error 1235.

Trigger: SET status = 'shipped', previous_status = status with each condition of CONDITIONS. status has an index.
Expected: previous_status = 'paid' as in MySQL 8.4, which runs these as buffered updates of a join, or the refusal that plain IN gets.
Actual: previous_status = 'shipped', without an error.
Control: the condition has no subquery.
Cause: mayReadSubqueryFirst (binder/semi_join.go, b19b275) considers only the join order. MySQL also buffers if the statement changes the
index that it reads, which affects NOT EXISTS, NOT IN and unique lookups. joinsTables also misses JSON_TABLE.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

CONDITIONS = ["status = 'paid'"] if IS_CONTROL else [
    "status = 'paid' AND NOT EXISTS (SELECT 1 FROM holds WHERE holds.id = orders.id)",
    "status = 'paid' AND id NOT IN (SELECT id FROM holds)",
    "status = 'paid' AND EXISTS (SELECT 1 FROM holds WHERE holds.id = 1)",
    "id IN (SELECT x FROM JSON_TABLE('[1, 2]', '$[*]' COLUMNS (x INT PATH '$')) j)",
    "id IN (SELECT order_id FROM holds WHERE holds.id = 1)",
    "(id IN (SELECT id FROM holds)) IS TRUE",
]


def update_orders(server: Server, condition: str) -> list[tuple] | None:
    """Returns None if the statement is refused."""
    try:
        return server.query("BEGIN", f"UPDATE orders SET status = 'shipped', previous_status = status WHERE {condition}",
                            "SELECT * FROM orders WHERE id < 4 ORDER BY id", database="d")
    except pymysql.NotSupportedError:
        return None


def scenario() -> None:
    mysql, node = MySQL(), Cluster(1).nodes[0]
    for server in mysql, node:
        server.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY, status VARCHAR(10), previous_status VARCHAR(10), KEY (status))",
                     "INSERT INTO orders (id, status) VALUES " + ",".join(f"({i}, '{'paid' if i < 4 else 'new'}')" for i in range(1, 200)),
                     "CREATE TABLE holds (id INT PRIMARY KEY, order_id INT)", "INSERT INTO holds VALUES (1, 1)", "ANALYZE TABLE orders, holds")
    differing = [condition for condition in CONDITIONS if update_orders(node, condition) not in (None, update_orders(mysql, condition))]
    expect(not differing, f"{len(differing)} conditions store other values than in MySQL: {differing}")


run_scenario(scenario)
