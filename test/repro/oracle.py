"""Sends the same statements to MySQL and to a node, and expects equal results."""

import os

import pymysql

from harness import DIRECTORY, TRANSLOAD, Cluster, MySQL, Server, expect, query


def collect_results(server: Server, setup: list[str], statements: list[str]) -> list:
    results = []
    with server.connect(local_infile=True) as connection:
        query(connection, "CREATE DATABASE app", "USE app", *setup)
        for statement in statements:
            try:
                results.append(query(connection, statement))
            except pymysql.MySQLError as error:
                results.append(f"error {error.args[0]}")
    return results


def compare_statements(setup: list[str], statements: list[str], files: dict[str, bytes] | None = None) -> None:
    """Runs statements in one session. files has the content of the files that they load, by relative path."""
    binary_path = os.path.abspath(TRANSLOAD)
    os.chdir(DIRECTORY)
    for name, content in (files or {}).items():
        (DIRECTORY / name).write_bytes(content)
    mysql = MySQL(["character_set_server=utf8mb4", "collation_server=utf8mb4_0900_ai_ci", "local_infile=ON"])
    expected_results = collect_results(mysql, setup, statements)
    actual_results = collect_results(Cluster(1, binary=binary_path).nodes[0], setup, statements)
    differences = [f"{statement!r}: expected {expected}, actual {actual}"
                   for statement, expected, actual in zip(statements, expected_results, actual_results) if expected != actual]
    expect(not differences, "\n".join(differences))


def run_case(server: Server, schema: list[str], statements: list[str]) -> list:
    """Returns the rows or the error number of each statement. The prefix "other: " selects a second session."""
    server.query("DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d", *schema)
    results = []
    with server.connect(database="d", conv={}) as connection, server.connect(database="d", conv={}) as other:
        for statement in statements:
            try:
                results.append(query(other if statement.startswith("other: ") else connection, statement.removeprefix("other: ")))
            except pymysql.MySQLError as error:
                results.append(error.args[0])
    return results


def compare_cases(schema: list[str], cases: list[list[str]]) -> None:
    """Runs each case in a new database. Error 1235 ends a case without a difference."""
    mysql, node, differences = MySQL(["character_set_server=utf8mb4"]), Cluster().get_leader(), []
    for statements in cases:
        for statement, expected, actual in zip(statements, run_case(mysql, schema, statements), run_case(node, schema, statements)):
            if actual == 1235:
                break
            if actual != expected:
                differences.append(f"{statement} gives {actual}, and {expected} in MySQL")
    expect(not differences, "\n".join(differences))
