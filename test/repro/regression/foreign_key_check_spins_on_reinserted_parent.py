"""A foreign key check that meets a reinserted parent waits for it with a timeout."""
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pymysql

from harness import IS_CONTROL, Cluster, Violation, query, run_scenario


def get_error_number(connection: pymysql.Connection, statement: str) -> int:
    try:
        query(connection, statement)
        return 0
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    node = Cluster().get_leader()
    node.query("CREATE DATABASE d", "CREATE TABLE d.parent (id INT PRIMARY KEY, code INT UNIQUE)",
               "CREATE TABLE d.child (id INT PRIMARY KEY, code INT, FOREIGN KEY (code) REFERENCES parent (code))")
    a, b, c = connections = [node.connect(database="d") for _ in range(3)]
    for connection in connections:
        query(connection, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "SET innodb_lock_wait_timeout = 1")
    executor, deadline, parent_id = ThreadPoolExecutor(2), time.monotonic() + 40, 2 if IS_CONTROL else 1
    while time.monotonic() < deadline:
        query(a, "INSERT INTO parent VALUES (1, 1)", "BEGIN", "DELETE FROM parent WHERE id = 1")
        query(b, "BEGIN")
        parent_insert = executor.submit(get_error_number, b, f"INSERT INTO parent VALUES ({parent_id}, 1)")
        child_insert = executor.submit(get_error_number, c, "INSERT INTO child VALUES (1, 1)")
        time.sleep(0.01)
        query(a, "COMMIT")
        parent_insert.result()
        if wait([child_insert], timeout=10).not_done:
            error_number = get_error_number(b, f"DELETE FROM parent WHERE id = {parent_id}")
            raise Violation(f"the child's INSERT still ran after 10 s with innodb_lock_wait_timeout = 1; its blocker's DELETE got error {error_number}")
        query(b, "ROLLBACK")


run_scenario(scenario)
