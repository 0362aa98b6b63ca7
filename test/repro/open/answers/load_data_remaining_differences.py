"""SQL-1: several forms of LOAD DATA still store other values than MySQL.

Trigger: in order: equal field and line terminators; a missing field for a nullable column with an expression default (also
CURRENT_TIMESTAMP); DEFAULT(column) or a subquery that reads a column in SET; RAND(seed) in SET; SET character_set_database.
Expected: MySQL's rows.
Actual: one row per field; the default instead of NULL; error 1054; one value for all rows; the file is read in the database's character
set.
Control: a plain load.
Cause: Reader.ReadLine tests the line terminator first; buildRow, newFileAssignment, evaluateAssignment and newFileSource in
engine/load*.go.
"""

import os

import pymysql

from harness import DIRECTORY, TRANSLOAD, IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    "CREATE TABLE t (id INT, a VARCHAR(30) DEFAULT 'none', b TEXT DEFAULT ('x'))",
]
TRIGGER_STATEMENTS = [
    "LOAD DATA LOCAL INFILE 'lines.txt' INTO TABLE t FIELDS TERMINATED BY '\\n'",
    'SELECT * FROM t',
    'DELETE FROM t',
    "LOAD DATA LOCAL INFILE 'two.tsv' INTO TABLE t",
    'SELECT * FROM t',
    'DELETE FROM t',
    "LOAD DATA LOCAL INFILE 'two.tsv' INTO TABLE t (id, @a) SET a = IF(@a = '', DEFAULT(a), @a)",
    'SELECT * FROM t',
    'DELETE FROM t',
    "LOAD DATA LOCAL INFILE 'two.tsv' INTO TABLE t (id, a) SET b = (SELECT CONCAT(a, '!'))",
    'SELECT * FROM t',
    'DELETE FROM t',
    "LOAD DATA LOCAL INFILE 'two.tsv' INTO TABLE t (id, a) SET b = RAND(1)",
    'SELECT * FROM t',
    'DELETE FROM t',
    'SET character_set_database = latin1',
    "LOAD DATA LOCAL INFILE 'two.tsv' INTO TABLE t (id, a)",
    'SELECT * FROM t',
]
CONTROL_STATEMENTS = [
    "LOAD DATA LOCAL INFILE 'two.tsv' INTO TABLE t (id, a)",
    'SELECT * FROM t',
]
STATEMENTS = CONTROL_STATEMENTS if IS_CONTROL else TRIGGER_STATEMENTS
FILES = {'lines.txt': b'1\na\nb\n2\nc\nd\n', 'two.tsv': b'1\t\xc3\xa9\n2\t\n'}


def collect_results(server):
    results = []
    with server.connect(local_infile=True) as connection:
        query(connection, "CREATE DATABASE app", "USE app", *SETUP)
        for statement in STATEMENTS:
            try:
                results.append(query(connection, statement))
            except pymysql.MySQLError as error:
                results.append(f"error {error.args[0]}")
    return results


def scenario():
    binary_path = os.path.abspath(TRANSLOAD)
    os.chdir(DIRECTORY)
    for name, content in FILES.items():
        (DIRECTORY / name).write_bytes(content)
    expected_results = collect_results(MySQL(["character_set_server=utf8mb4", "collation_server=utf8mb4_0900_ai_ci", "local_infile=ON"]))
    actual_results = collect_results(Cluster(1, binary=binary_path).nodes[0])
    differences = [f"{statement!r}: expected {expected}, actual {actual}"
                   for statement, expected, actual in zip(STATEMENTS, expected_results, actual_results) if expected != actual]
    expect(not differences, "\n".join(differences))


run_scenario(scenario)
