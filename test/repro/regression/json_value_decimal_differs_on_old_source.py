"""JSON_VALUE(... RETURNING DECIMAL(M,D)) is rounded and padded to D digits in the cluster, and keeps the document's digits in MySQL until it is sent.
A stored column with it gets another value on the old source, and the rollback succeeds with that other value.

SQL-1: a statement gets MySQL 8.4's answer. A rollback returns every acknowledged write unchanged.
Control: the price has two fractional digits.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

PRICE = "JSON_VALUE(document, '$.price' RETURNING DECIMAL(8, 2))"


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", f"CREATE TABLE d.line (id INT PRIMARY KEY, document JSON, quantity INT, total DECIMAL(12, 2) AS ({PRICE} * quantity) STORED, "
                 f"label VARCHAR(20) AS (CONCAT({PRICE}, ' EUR')) STORED)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node = cluster.nodes[0]
    node.query(f"INSERT INTO d.line (id, document, quantity) VALUES (1, '{{\"price\": {1.57 if IS_CONTROL else 1.567}}}', 100), "
               f"(2, '{{\"price\": {1.55 if IS_CONTROL else 1.5}}}', 1)")
    expected = node.query("SELECT id, total, label FROM d.line", conv={})
    cluster.run("migrate", "rollback")
    actual = source.query("SELECT id, total, label FROM d.line", conv={})
    expect(actual == expected, f"the cluster had {expected}, and after a successful rollback the source has {actual}")


run_scenario(check_scenario)
