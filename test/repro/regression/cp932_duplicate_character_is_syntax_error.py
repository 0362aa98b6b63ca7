"""SQL-1: A character with two codes in cp932 works in aliases, paths, SHOW and routines.

Control: the character's other code, 0xFBFC.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    'CREATE TABLE t (id INT, j JSON)',
    "INSERT INTO t VALUES (1, '{}')",
]
TRIGGER_STATEMENTS = [
    b'SELECT j->>\'$."\xee\xe0"\' FROM t',
    b"SELECT id '\xee\xe0' FROM t",
    b"SELECT CHAR_LENGTH(GROUP_CONCAT(id SEPARATOR '\xee\xe0')) FROM t",
    b"SHOW TABLES LIKE '\xee\xe0%'",
    b"CREATE PROCEDURE p() BEGIN SET @a = 1; SET @b = '\xee\xe0'; END",
]
CONTROL_STATEMENTS = [
    b'SELECT j->>\'$."\xfb\xfc"\' FROM t',
    b"SELECT id '\xfb\xfc' FROM t",
    b"SELECT CHAR_LENGTH(GROUP_CONCAT(id SEPARATOR '\xfb\xfc')) FROM t",
    b"SHOW TABLES LIKE '\xfb\xfc%'",
    b"CREATE PROCEDURE p() BEGIN SET @a = 1; SET @b = '\xfb\xfc'; END",
]
STATEMENTS = CONTROL_STATEMENTS if IS_CONTROL else TRIGGER_STATEMENTS


def collect_results(server):
    results = []
    with server.connect(charset="cp932") as connection:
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
