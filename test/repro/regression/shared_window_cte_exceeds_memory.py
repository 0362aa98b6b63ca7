"""SQL-1: A shared CTE with a window stores only the columns that are read.

Control: the CTE lists only the used columns.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    'SET cte_max_recursion_depth = 1000000',
    'CREATE TABLE t (id INT PRIMARY KEY, g INT, note VARCHAR(2000), KEY (g))',
    "INSERT INTO t WITH RECURSIVE c AS (SELECT 1 i UNION ALL SELECT i + 1 FROM c WHERE i < 300000) SELECT i, i DIV 10, REPEAT('x', 1000) FROM c",
]
TRIGGER_STATEMENTS = [
    'WITH c AS (SELECT *, ROW_NUMBER() OVER (ORDER BY id) r FROM t) SELECT id, (SELECT COUNT(*) FROM c) FROM c WHERE r < 3',
    'WITH c AS (SELECT *, ROW_NUMBER() OVER (PARTITION BY g ORDER BY id) r FROM t) SELECT COUNT(*) FROM c a JOIN c b ON b.r = a.r + 1 WHERE a.g = 5 AND b.g = 5',
]
CONTROL_STATEMENTS = [
    'WITH c AS (SELECT id, g, ROW_NUMBER() OVER (ORDER BY id) r FROM t) SELECT id, (SELECT COUNT(*) FROM c) FROM c WHERE r < 3',
    'WITH c AS (SELECT id, g, ROW_NUMBER() OVER (PARTITION BY g ORDER BY id) r FROM t) SELECT COUNT(*) FROM c a JOIN c b ON b.r = a.r + 1 WHERE a.g = 5 AND b.g = 5',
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
