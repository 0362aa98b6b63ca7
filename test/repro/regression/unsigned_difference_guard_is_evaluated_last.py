"""SQL-1: A condition with an unsigned subtraction guards the later ones.

Control: the guard total > used.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    'CREATE TABLE stock (id INT PRIMARY KEY, price INT, total INT UNSIGNED, used INT UNSIGNED)',
    'INSERT INTO stock VALUES (1, 30, 5, 5), (2, 10, 7, 5), (3, 50, 9, 1)',
    'CREATE TABLE slots (id INT PRIMARY KEY)',
    'INSERT INTO slots VALUES (1), (2), (3)',
]
TRIGGER_STATEMENTS = [
    'SELECT s.id FROM stock s JOIN slots o ON o.id = s.total - s.used - 1 WHERE s.total - s.used > 0',
    'SELECT id FROM stock s WHERE s.total - s.used > 0 AND EXISTS (SELECT 1 FROM slots o WHERE o.id = s.total - s.used - 1)',
    'UPDATE stock s SET price = price + 1 WHERE s.total - s.used > 0 AND price / (CAST(total AS SIGNED) - CAST(used AS SIGNED)) > 1',
]
CONTROL_STATEMENTS = [
    'SELECT s.id FROM stock s JOIN slots o ON o.id = s.total - s.used - 1 WHERE s.total > s.used',
    'SELECT id FROM stock s WHERE s.total > s.used AND EXISTS (SELECT 1 FROM slots o WHERE o.id = s.total - s.used - 1)',
    'UPDATE stock s SET price = price + 1 WHERE s.total > s.used AND price / (CAST(total AS SIGNED) - CAST(used AS SIGNED)) > 1',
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
