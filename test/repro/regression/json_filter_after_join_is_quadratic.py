"""SQL-1, CLIENT-3: A selective JSON filter on a text column reduces the input of a join.

Control: CAST(payload AS JSON) as the operand.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    'SET cte_max_recursion_depth = 100000',
    'CREATE TABLE orders (id INT PRIMARY KEY, warehouse INT, payload TEXT, KEY (warehouse))',
    "INSERT INTO orders WITH RECURSIVE c AS (SELECT 1 i UNION ALL SELECT i + 1 FROM c WHERE i < 60000) SELECT i, i MOD 3, JSON_OBJECT('ref', i) FROM c",
    'ANALYZE TABLE orders',
]
TRIGGER_STATEMENTS = [
    "SELECT COUNT(*) FROM orders a JOIN orders b ON b.warehouse = a.warehouse WHERE a.payload->>'$.ref' = '7'",
]
CONTROL_STATEMENTS = [
    "SELECT COUNT(*) FROM orders a JOIN orders b ON b.warehouse = a.warehouse WHERE JSON_EXTRACT(CAST(a.payload AS JSON), '$.ref') = 7",
]
STATEMENTS = CONTROL_STATEMENTS if IS_CONTROL else TRIGGER_STATEMENTS


def collect_results(server):
    results = []
    with server.connect(read_timeout=30) as connection:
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
