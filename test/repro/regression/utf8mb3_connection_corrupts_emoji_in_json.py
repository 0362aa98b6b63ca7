"""SQL-1: An emoji from a utf8mb3 client reaches a JSON column intact.

Control: SET NAMES utf8mb4.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    'CREATE TABLE t (j JSON)',
]
TRIGGER_STATEMENTS = [
    'SET NAMES utf8',
    'INSERT INTO t VALUES (\'{"a": "😀"}\'), (JSON_OBJECT(\'a\', \'😀\'))',
    'SELECT HEX(j) FROM t',
]
CONTROL_STATEMENTS = [
    'SET NAMES utf8mb4',
    'INSERT INTO t VALUES (\'{"a": "😀"}\'), (JSON_OBJECT(\'a\', \'😀\'))',
    'SELECT HEX(j) FROM t',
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
