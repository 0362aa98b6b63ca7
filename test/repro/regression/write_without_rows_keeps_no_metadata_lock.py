"""DDL must wait for a transaction whose write can match no row, as in MySQL."""
import pymysql

from harness import Cluster, expect, query, run_scenario

STATEMENTS = ["UPDATE t SET n = 2 WHERE 0", "DELETE FROM t LIMIT 0", "INSERT INTO t SELECT 1, 1 FROM DUAL WHERE 0"]


def check_scenario() -> None:
    node = Cluster(1).nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)")
    for statement in STATEMENTS:
        with node.connect(database="d") as writer:
            query(writer, "BEGIN", statement)
            error_number = 0
            try:
                node.query("SET lock_wait_timeout = 1", "ALTER TABLE d.t COMMENT 'changed'")
            except pymysql.MySQLError as error:
                error_number = error.args[0]
            expect(error_number == 1205, f"after {statement}, ALTER TABLE gives {error_number}, expected 1205")
            query(writer, "COMMIT")
    node.query("ALTER TABLE d.t COMMENT 'changed'")


run_scenario(check_scenario)
