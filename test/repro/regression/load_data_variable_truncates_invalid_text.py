"""SQL-1: LOAD DATA rejects wrongly encoded text for a variable, and an emoji in utf8mb3.

Control: a valid file.
"""

import os

import pymysql

from harness import DIRECTORY, TRANSLOAD, IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    'CREATE TABLE names (id INT, name VARCHAR(20))',
]
TRIGGER_STATEMENTS = [
    "LOAD DATA LOCAL INFILE 'latin1.tsv' INTO TABLE names (id, @name) SET name = NULLIF(@name, '')",
    "LOAD DATA LOCAL INFILE 'emoji.tsv' INTO TABLE names CHARACTER SET utf8",
    'SELECT * FROM names',
]
CONTROL_STATEMENTS = [
    "LOAD DATA LOCAL INFILE 'valid.tsv' INTO TABLE names (id, @name) SET name = NULLIF(@name, '')",
    "LOAD DATA LOCAL INFILE 'valid.tsv' INTO TABLE names CHARACTER SET utf8",
    'SELECT * FROM names',
]
STATEMENTS = CONTROL_STATEMENTS if IS_CONTROL else TRIGGER_STATEMENTS
FILES = {'latin1.tsv': b'1\tM\xfcller\n', 'emoji.tsv': b'2\ta\xf0\x9f\x98\x80b\n', 'valid.tsv': b'1\tM\xc3\xbcller\n'}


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
