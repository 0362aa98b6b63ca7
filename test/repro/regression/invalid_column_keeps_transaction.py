"""SQL-1: invalid DDL commits the open transaction only if MySQL's does."""

import pymysql

from harness import Cluster, MySQL, Server, expect, query, run_scenario

CLAUSES = [
    "ADD x TEXT DEFAULT 'a'", "ADD x CHAR(1) AUTO_INCREMENT", "ADD x INT ON UPDATE NOW()", "ADD x DECIMAL(50, 40)", "ADD x DECIMAL(90)", "ADD x DECIMAL(2, 3)",
    "ADD x INT(300)", "ADD x INT DEFAULT 'a'", "ADD id INT",
    "PARTITION BY RANGE (id) SUBPARTITION BY HASH (id) SUBPARTITIONS 9000 (PARTITION p VALUES LESS THAN MAXVALUE)",
]


def run_clause(server: Server, clause: str) -> tuple:
    """Returns the error number and the rows."""
    server.query("DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    with server.connect(database="d") as connection:
        try:
            return 0, query(connection, "BEGIN", "INSERT INTO t VALUES (1)", f"ALTER TABLE t {clause}")
        except pymysql.MySQLError as error:
            return error.args[0], query(connection, "ROLLBACK", "TABLE t")


def scenario() -> None:
    mysql, node = MySQL(), Cluster(1).nodes[0]
    results = {clause: (run_clause(node, clause), run_clause(mysql, clause)) for clause in CLAUSES}
    differences = [f"{clause} gives {actual}, and {expected} in MySQL" for clause, (actual, expected) in results.items() if actual != expected]
    expect(not differences, "; ".join(differences))


run_scenario(scenario)
