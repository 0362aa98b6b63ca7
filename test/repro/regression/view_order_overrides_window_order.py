"""SQL-1: A window keeps its order over a view that is not merged, and under DISTINCT.

Control: an outer ORDER BY.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    'CREATE TABLE t (id INT PRIMARY KEY, n INT)',
    'INSERT INTO t VALUES (1, 30), (2, 10), (3, 50)',
    'CREATE ALGORITHM = TEMPTABLE VIEW sorted AS SELECT * FROM t ORDER BY n',
]
TRIGGER_STATEMENTS = [
    'SELECT id, ROW_NUMBER() OVER (ORDER BY id DESC) FROM sorted LIMIT 1',
    'SELECT id, RANK() OVER (ORDER BY id) FROM (SELECT id FROM t UNION ALL SELECT id + 10 FROM t ORDER BY id DESC) d LIMIT 1',
    'SELECT DISTINCT id, RANK() OVER (ORDER BY id) FROM (SELECT * FROM t ORDER BY n) d LIMIT 1',
]
CONTROL_STATEMENTS = [
    'SELECT id, ROW_NUMBER() OVER (ORDER BY id DESC) FROM sorted ORDER BY 2 LIMIT 1',
    'SELECT id, RANK() OVER (ORDER BY id) FROM (SELECT id FROM t UNION ALL SELECT id + 10 FROM t ORDER BY id DESC) d ORDER BY 2 LIMIT 1',
    'SELECT DISTINCT id, RANK() OVER (ORDER BY id) FROM (SELECT * FROM t ORDER BY n) d ORDER BY 2 LIMIT 1',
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
