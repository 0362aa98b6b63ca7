"""SQL-1: A DELETE that MySQL sorts selects its rows before it deletes one.

Control: the same tables with conditions that do not depend on earlier rows.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    'CREATE TABLE nodes (id INT PRIMARY KEY, parent_id INT, name VARCHAR(9), FOREIGN KEY (parent_id) REFERENCES nodes (id) ON DELETE SET NULL)',
    'INSERT INTO nodes (id, parent_id) VALUES (1, NULL), (2, 1), (3, 2), (4, 3), (5, 1)',
    'CREATE TABLE items (id INT PRIMARY KEY, sku INT)',
    'INSERT INTO items VALUES (1, 1), (2, 2), (3, 1), (4, 2), (5, 3)',
    'CREATE FUNCTION count_copies(x INT) RETURNS INT READS SQL DATA RETURN (SELECT COUNT(*) FROM items WHERE sku = x)',
]
TRIGGER_STATEMENTS = [
    'DELETE FROM nodes WHERE parent_id IS NULL ORDER BY id LIMIT 100',
    'SELECT id FROM nodes ORDER BY id',
    'DELETE FROM items WHERE count_copies(sku) > 1 ORDER BY id DESC',
    'SELECT id FROM items',
]
CONTROL_STATEMENTS = [
    'DELETE FROM nodes WHERE id < 2 ORDER BY id LIMIT 100',
    'SELECT id FROM nodes ORDER BY id',
    'DELETE FROM items WHERE sku > 1 ORDER BY id DESC',
    'SELECT id FROM items',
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
