"""SQL-1: a write that MySQL refuses gets its error or 1235.

Trigger: the cases below; one session, no fault. Control: an ordinary foreign key violation.
Expected (MySQL 8.4): 1451 for a row that refers to itself, 1452 for a new primary key of a row without a parent, 1442 for a trigger that
writes the table of its LOAD DATA, and 1746 for a function that writes during CREATE TABLE ... SELECT.
Actual: each write commits.
Cause (from reading): internal/sql/dml/foreign_key.go:18 checks after the row's own write and only changed keys;
internal/sql/engine/load.go:69 does not record the table as used; internal/sql/engine/ddl.go:247 runs a plain INSERT ... SELECT.
"""
import pymysql

from harness import DIRECTORY, IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

PATH = DIRECTORY / "rows.tsv"
SCHEMA = ["DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d", "CREATE TABLE plain (n INT)",
          "CREATE TABLE tree (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES tree (id))",
          "SET foreign_key_checks = 0", "INSERT INTO tree VALUES (1, 1), (5, 99)",
          "CREATE TRIGGER increment AFTER INSERT ON plain FOR EACH ROW UPDATE plain SET n = n + 1",
          "CREATE FUNCTION clear_plain() RETURNS INT MODIFIES SQL DATA BEGIN DELETE FROM plain; RETURN 1; END"]
STATEMENTS = ["INSERT INTO tree VALUES (2, 98)"] if IS_CONTROL else [
    "DELETE FROM tree WHERE id = 1", "UPDATE tree SET id = 2, parent_id = 2 WHERE id = 1", "UPDATE tree SET id = 6 WHERE id = 5",
    f"LOAD DATA LOCAL INFILE '{PATH}' INTO TABLE plain", "CREATE TABLE copied SELECT clear_plain() AS n"]


def run_statement(server: Server, statement: str) -> int | str:
    server.query(*SCHEMA)
    try:
        server.query(statement, database="d", local_infile=True)
    except pymysql.MySQLError as error:
        return error.args[0]
    return "OK"


def scenario() -> None:
    PATH.write_text("1\n")
    mysql, node, differences = MySQL(["local_infile=ON", "log_bin_trust_function_creators=ON"]), Cluster().get_leader(), []
    for statement in STATEMENTS:
        expected, actual = run_statement(mysql, statement), run_statement(node, statement)
        if actual not in (expected, 1235):
            differences.append(f"{statement[:50]} gives {actual}, and {expected} in MySQL")
    expect(not differences, "\n".join(differences))


run_scenario(scenario)
