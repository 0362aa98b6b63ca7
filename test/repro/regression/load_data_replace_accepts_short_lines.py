"""SQL-1: Strict LOAD DATA ... REPLACE rejects a line with too few fields.

Control: a complete file.
"""

import os

import pymysql

from harness import DIRECTORY, TRANSLOAD, IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

SETUP = [
    'CREATE TABLE rates (id INT PRIMARY KEY, name VARCHAR(9) NOT NULL, price INT NOT NULL)',
    "INSERT INTO rates VALUES (1, 'air', 10), (2, 'sea', 20)",
]
TRIGGER_STATEMENTS = [
    "LOAD DATA LOCAL INFILE 'short.tsv' REPLACE INTO TABLE rates",
    'SELECT * FROM rates',
]
CONTROL_STATEMENTS = [
    "LOAD DATA LOCAL INFILE 'complete.tsv' REPLACE INTO TABLE rates",
    'SELECT * FROM rates',
]
STATEMENTS = CONTROL_STATEMENTS if IS_CONTROL else TRIGGER_STATEMENTS
FILES = {'short.tsv': b'1\tair\t11\n2\tse', 'complete.tsv': b'1\tair\t11\n2\tsea\t21\n'}


def collect_results(server):
    results = []
    with server.connect(local_infile=True) as connection:
        query(connection, "CREATE DATABASE app", "USE app", *SETUP)
        for statement in STATEMENTS:
            try:
                results.append(query(connection, statement))
            except pymysql.MySQLError:
                results.append("error")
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
