"""SQL-1: An empty SET_VAR value, and a hint after another comment, have no effect.

Control: no hint.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    'CREATE TABLE t (s VARCHAR(2))',
]
TRIGGER_STATEMENTS = [
    "INSERT /*+ SET_VAR(sql_mode='') */ INTO t VALUES ('abcdef')",
    "INSERT /* trace */ /*+ SET_VAR(sql_mode='NO_ENGINE_SUBSTITUTION') */ INTO t VALUES ('uvwxyz')",
    'SELECT * FROM t',
]
CONTROL_STATEMENTS = [
    "INSERT  INTO t VALUES ('abcdef')",
    "INSERT /* trace */  INTO t VALUES ('uvwxyz')",
    'SELECT * FROM t',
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
