"""SQL-1: INSERT ... SELECT with a grouping, union or sorted join evaluates all rows first.

Control: a literal instead of the call.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    'CREATE TABLE sales (id INT PRIMARY KEY, customer INT, amount INT)',
    'INSERT INTO sales VALUES (1, 1, 5), (2, 2, 6), (3, 3, 7), (4, 1, 8)',
    'CREATE TABLE invoices (customer INT, run INT, amount INT)',
    'CREATE FUNCTION get_next_run() RETURNS INT READS SQL DATA RETURN (SELECT COALESCE(MAX(run), 0) + 1 FROM invoices)',
]
TRIGGER_STATEMENTS = [
    'INSERT INTO invoices SELECT customer, get_next_run(), SUM(amount) FROM sales GROUP BY customer',
    'INSERT INTO invoices SELECT a.customer, get_next_run(), b.amount FROM sales a JOIN sales b USING (id) ORDER BY a.customer, b.amount',
    'INSERT INTO invoices SELECT 8, get_next_run(), 0 UNION ALL SELECT 9, get_next_run(), 0',
    'SELECT run, COUNT(*) FROM invoices GROUP BY run ORDER BY run',
]
CONTROL_STATEMENTS = [
    'INSERT INTO invoices SELECT customer, 1, SUM(amount) FROM sales GROUP BY customer',
    'INSERT INTO invoices SELECT a.customer, 1, b.amount FROM sales a JOIN sales b USING (id) ORDER BY a.customer, b.amount',
    'INSERT INTO invoices SELECT 8, 1, 0 UNION ALL SELECT 9, 1, 0',
    'SELECT run, COUNT(*) FROM invoices GROUP BY run ORDER BY run',
]
STATEMENTS = CONTROL_STATEMENTS if IS_CONTROL else TRIGGER_STATEMENTS


def collect_results(server):
    results = []
    with server.connect() as connection:
        query(connection, "CREATE DATABASE app", "USE app", *SETUP)
        for statement in STATEMENTS:
            try:
                results.append(query(connection, statement))
            except pymysql.MySQLError as error:
                results.append(f"error {error.args[0]}")
    return results


def scenario():
    expected_results = collect_results(MySQL(["character_set_server=utf8mb4", "collation_server=utf8mb4_0900_ai_ci", "local_infile=ON"]))
    actual_results = collect_results(Cluster(1).nodes[0])
    differences = [f"{statement!r}: expected {expected}, actual {actual}"
                   for statement, expected, actual in zip(STATEMENTS, expected_results, actual_results) if expected != actual]
    expect(not differences, "\n".join(differences))


run_scenario(scenario)
