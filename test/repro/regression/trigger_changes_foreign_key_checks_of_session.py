"""SET foreign_key_checks in a trigger or stored function outlasts it. MySQL restores the session's value when the trigger returns or fails.

The trigger sets the variable to 0, writes an audit row, and sets it to 1.
- A session that has disabled the checks to reload a parent row gets them back, and its REPLACE deletes the children.
- If the trigger's write fails, the session keeps the value 0, and accepts a child without a parent.

SQL-1. docs/internals/sql.md: foreign_key_checks acts as in MySQL.
Control: the trigger has no SET statements.
"""
import contextlib

import pymysql
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

AUDIT_INSERT = "INSERT INTO audit VALUES (NEW.id);"
TRIGGER_BODY = AUDIT_INSERT if IS_CONTROL else f"SET foreign_key_checks = 0; {AUDIT_INSERT} SET foreign_key_checks = 1;"


def run_statements(server: Server) -> dict[str, list[tuple]]:
    connection = server.connect()
    query(connection, "CREATE DATABASE d", "USE d", "CREATE TABLE customers (id INT PRIMARY KEY, name VARCHAR(10))",
          "CREATE TABLE orders (id INT PRIMARY KEY, customer_id INT, FOREIGN KEY (customer_id) REFERENCES customers (id) ON DELETE CASCADE)",
          "CREATE TABLE imports (id INT)", "CREATE TABLE audit (id INT PRIMARY KEY)", "INSERT INTO customers VALUES (1, 'old')", "INSERT INTO orders VALUES (10, 1), (11, 1)",
          f"CREATE TRIGGER audit_import AFTER INSERT ON imports FOR EACH ROW BEGIN {TRIGGER_BODY} END")
    results = {"orders after the reload": query(connection, "SET foreign_key_checks = 0", "INSERT INTO imports VALUES (1)", "REPLACE INTO customers VALUES (1, 'new')",
                                                "SET foreign_key_checks = 1", "SELECT id FROM orders ORDER BY id")}
    for failing_statement in "INSERT INTO imports VALUES (1)", "INSERT INTO orders VALUES (12, 99)":
        with contextlib.suppress(pymysql.IntegrityError):
            query(connection, failing_statement)
    return results | {"orphans": query(connection, "SELECT id FROM orders WHERE customer_id = 99")}


def check_scenario() -> None:
    expected_results, actual_results = run_statements(MySQL()), run_statements(Cluster(1).get_leader())
    expect(actual_results == expected_results, f"MySQL gives {expected_results}, and the cluster {actual_results}")


run_scenario(check_scenario)
