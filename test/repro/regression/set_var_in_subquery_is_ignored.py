"""SQL-1: SET_VAR applies in a subquery, CTE or cursor, and its max_execution_time interrupts SLEEP."""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    'CREATE TABLE t (id INT)',
    'INSERT INTO t VALUES (1), (2)',
    "CREATE PROCEDURE p() BEGIN DECLARE x INT; DECLARE c CURSOR FOR SELECT /*+ SET_VAR(group_concat_max_len=100000) */ LENGTH(GROUP_CONCAT(REPEAT('a', 1000))) n FROM t; OPEN c; FETCH c INTO x; SELECT x; END",
]
TRIGGER_STATEMENTS = [
    "SELECT * FROM (SELECT /*+ SET_VAR(group_concat_max_len=100000) */ LENGTH(GROUP_CONCAT(REPEAT('a', 1000))) n FROM t) d",
    "WITH c AS (SELECT /*+ SET_VAR(group_concat_max_len=100000) */ LENGTH(GROUP_CONCAT(REPEAT('a', 1000))) n FROM t) SELECT * FROM c",
    "SELECT (SELECT /*+ SET_VAR(group_concat_max_len=100000) */ LENGTH(GROUP_CONCAT(REPEAT('a', 1000))) n FROM t)",
    'CALL p()',
    'SELECT /*+ SET_VAR(max_execution_time=100) */ SLEEP(2)',
]
CONTROL_STATEMENTS = [
    "SELECT /*+ SET_VAR(group_concat_max_len=100000) */ LENGTH(GROUP_CONCAT(REPEAT('a', 1000))) n FROM t",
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
