"""SQL-1: A user variable or DETERMINISTIC call in the condition of a write is evaluated once.

Control: literals instead of the calls and the variable.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    'CREATE TABLE staging (id INT PRIMARY KEY, tenant INT)',
    'INSERT INTO staging VALUES (1, 7), (2, 7), (3, 7), (4, 7)',
    'CREATE TABLE batch (id INT PRIMARY KEY)',
    'CREATE TABLE seeded LIKE batch',
    'CREATE TABLE copies LIKE batch',
    'CREATE FUNCTION get_watermark() RETURNS INT DETERMINISTIC RETURN (SELECT COALESCE(MAX(id), 0) FROM batch)',
    'CREATE FUNCTION count_seeded() RETURNS INT DETERMINISTIC RETURN (SELECT COUNT(*) FROM seeded)',
    'CREATE TRIGGER record_id AFTER INSERT ON copies FOR EACH ROW SET @id = NEW.id',
    'SET @id = 7',
]
TRIGGER_STATEMENTS = [
    'INSERT INTO batch SELECT id FROM staging WHERE id > get_watermark() ORDER BY id DESC',
    'SELECT id FROM batch',
    'INSERT INTO seeded SELECT id FROM staging WHERE count_seeded() = 0',
    'SELECT id FROM seeded',
    'INSERT INTO copies SELECT id FROM staging WHERE tenant = @id',
    'SELECT id FROM copies',
]
CONTROL_STATEMENTS = [
    'INSERT INTO batch SELECT id FROM staging WHERE id > 0 ORDER BY id DESC',
    'SELECT id FROM batch',
    'INSERT INTO seeded SELECT id FROM staging WHERE 0 = 0',
    'SELECT id FROM seeded',
    'INSERT INTO copies SELECT id FROM staging WHERE tenant = 7',
    'SELECT id FROM copies',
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
