"""TXN-1: an ignored duplicate in a secondary index locked the whole row, where InnoDB locks only the index entry.

Control: the inserted row is no duplicate.
"""
import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario


def scenario() -> None:
    node = Cluster(1).nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, code INT UNIQUE, n INT)", "INSERT INTO d.t VALUES (1, 1, 0)")
    with node.connect() as inserter:
        query(inserter, "BEGIN", f"INSERT IGNORE INTO d.t VALUES (2, {2 if IS_CONTROL else 1}, 0)")
        try:
            node.query("SET innodb_lock_wait_timeout = 1", "UPDATE d.t SET n = 1 WHERE id = 1")
        except pymysql.MySQLError as error:
            expect(False, f"an update of another column, which MySQL executes at once, gives {error}")


run_scenario(scenario)
