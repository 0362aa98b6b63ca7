"""P3, DDL-3: after streamed DDL, generated columns have the source's values.

Trigger: (a) a copying ALTER of another column, in another zone than the rows were written in, recomputes a STORED DATE(timestamp) on the source;
(b) a VIRTUAL DATE(column) is added to a table that has a zero date.
Control: the ALTER runs in the writer's zone, and the date is not zero.
Expected: reads give the source's rows, or 1290 until the table is copied again.
Actual: (a) the cluster keeps the old values and serves them until the comparison finds them; (b) it gives NULL for the zero date, and `verify` passes.
Cause: not traced.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "SET time_zone = '-07:00', sql_mode = ''",
                 "CREATE TABLE d.a (id INT PRIMARY KEY, weight INT, sent_at TIMESTAMP NULL, sent_on DATE AS (DATE(sent_at)) STORED)",
                 "INSERT INTO d.a (id, sent_at) VALUES (1, '2025-03-04 22:00:00')", "CREATE TABLE d.b (id INT PRIMARY KEY, due_at DATETIME)",
                 f"INSERT INTO d.b VALUES (1, '{'2025-03-04' if IS_CONTROL else '0000-00-00'}')")
    cluster.follow(source)
    source.query(f"SET time_zone = '{'-07:00' if IS_CONTROL else '+02:00'}'", "ALTER TABLE d.a MODIFY weight BIGINT",
                 "ALTER TABLE d.b ADD due_on DATE AS (DATE(due_at)) VIRTUAL")
    node, differences = cluster.nodes[0], []
    for statement in "SELECT due_on FROM d.b", "SELECT sent_on FROM d.a":
        expected, actual = source.query(statement), wait_until(lambda: node.query(statement), statement)
        if actual != expected:
            differences.append(f"{statement}: MySQL {expected}, cluster {actual}")
    expect(not differences, "; ".join(differences))


run_scenario(scenario)
