"""SQL-1: A non-ASCII delimiter of LOAD DATA keeps the client's bytes.

Control: the same delimiter as the literal 0xA7.
"""

import os

import pymysql

from harness import DIRECTORY, TRANSLOAD, IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    'CREATE TABLE t (id INT, a TEXT, b TEXT)',
]
TRIGGER_STATEMENTS = [
    "LOAD DATA LOCAL INFILE 'section.txt' INTO TABLE t CHARACTER SET latin1 FIELDS TERMINATED BY '§'",
    'SELECT * FROM t',
]
CONTROL_STATEMENTS = [
    "LOAD DATA LOCAL INFILE 'section.txt' INTO TABLE t CHARACTER SET latin1 FIELDS TERMINATED BY 0xA7",
    'SELECT * FROM t',
]
STATEMENTS = CONTROL_STATEMENTS if IS_CONTROL else TRIGGER_STATEMENTS
FILES = {'section.txt': b'1\xa7a\xa7b\n'}


def collect_results(server):
    results = []
    with server.connect(local_infile=True, charset="latin1") as connection:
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
