"""CHAR to BINARY counts as a table copy, so a foreign key's column made NOT NULL in the same statement gets 1832. MySQL changes both in place.

--control omits the change to BINARY.
"""
import pymysql
from harness import IS_CONTROL, Cluster, Violation, run_scenario


def scenario() -> None:
    node = Cluster(1).nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.parent (id INT PRIMARY KEY)",
               "CREATE TABLE d.child (id INT PRIMARY KEY, parent_id INT, code CHAR(10) CHARSET latin1, FOREIGN KEY (parent_id) REFERENCES d.parent (id))")
    try:
        node.query("ALTER TABLE d.child MODIFY parent_id INT NOT NULL" + ("" if IS_CONTROL else ", MODIFY code BINARY(10)"))
    except pymysql.MySQLError as error:
        raise Violation(f"the statement is refused: {error}") from error


run_scenario(scenario)
