"""SQL-1: JSON_VALID guards the later conditions and joins.

Control: no invalid row.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    'CREATE TABLE events (id INT PRIMARY KEY, payload TEXT)',
    'INSERT INTO events VALUES (1, \'{"order": 1}\'), (2, \'{"order": 2}\')',
    'CREATE TABLE orders (id INT PRIMARY KEY)',
    'INSERT INTO orders VALUES (1), (2), (3), (4)',
]
TRIGGER_STATEMENTS = [
    "INSERT INTO events VALUES (3, '')",
    "SELECT e.id FROM events e JOIN orders o ON o.id = e.payload->>'$.order' WHERE JSON_VALID(e.payload) ORDER BY 1",
    "SELECT e.id, x.n FROM events e, JSON_TABLE(e.payload, '$' COLUMNS (n INT PATH '$.order')) x WHERE JSON_VALID(e.payload) ORDER BY 1",
    "SELECT id FROM events WHERE JSON_VALID(payload) AND JSON_EXTRACT(CAST(payload AS JSON), '$.order') = 1",
    'SELECT id FROM events WHERE JSON_VALID(payload) AND 1 MEMBER OF (payload)',
    "DELETE FROM events WHERE JSON_VALID(payload) AND JSON_EXTRACT(LOWER(payload), '$.order') = 1",
    'SELECT id FROM events',
]
CONTROL_STATEMENTS = [
    "SELECT e.id FROM events e JOIN orders o ON o.id = e.payload->>'$.order' WHERE JSON_VALID(e.payload) ORDER BY 1",
    "SELECT e.id, x.n FROM events e, JSON_TABLE(e.payload, '$' COLUMNS (n INT PATH '$.order')) x WHERE JSON_VALID(e.payload) ORDER BY 1",
    "SELECT id FROM events WHERE JSON_VALID(payload) AND JSON_EXTRACT(CAST(payload AS JSON), '$.order') = 1",
    'SELECT id FROM events WHERE JSON_VALID(payload) AND 1 MEMBER OF (payload)',
    "DELETE FROM events WHERE JSON_VALID(payload) AND JSON_EXTRACT(LOWER(payload), '$.order') = 1",
    'SELECT id FROM events',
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
