"""An ordered scan with IN (subquery) and LIMIT 1, whose matches come late, falls back to another plan.

Control: LIMIT 10.
"""
import pymysql

from harness import IS_CONTROL, Cluster, Violation, expect, run_scenario

QUERY_TIMEOUT = 3024
SETUP = [
    "CREATE DATABASE d", "USE d", "SET cte_max_recursion_depth = 30000", "CREATE TABLE orders (id INT PRIMARY KEY)",
    "INSERT INTO orders WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 30000) SELECT n FROM r",
    "CREATE TABLE refunds (id INT PRIMARY KEY, order_id INT)", "INSERT INTO refunds SELECT id, id % 1000 FROM orders",
    "ANALYZE TABLE orders, refunds",
]
LATEST = f"SELECT id FROM orders WHERE id IN (SELECT order_id FROM refunds) ORDER BY id DESC LIMIT {10 if IS_CONTROL else 1}"


def scenario() -> None:
    node = Cluster(1).nodes[0]
    node.query(*SETUP)
    try:
        rows = node.query("SET max_execution_time = 20000", LATEST, database="d")
    except pymysql.MySQLError as error:
        if error.args[0] != QUERY_TIMEOUT:
            raise
        raise Violation(f"no answer in 20 s with the plan\n{node.query(f'EXPLAIN {LATEST}', database='d')[0][0]}") from error
    expect(rows[0] == (999,), f"expected order 999, got {rows}")


run_scenario(scenario)
