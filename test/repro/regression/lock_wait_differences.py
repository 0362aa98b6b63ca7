"""Statements wait for the same locks, and for as long, as in InnoDB."""
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

SCHEMA = ["DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, code INT UNIQUE, n INT)",
          "CREATE TABLE child (code INT, FOREIGN KEY (code) REFERENCES t (code))", "INSERT INTO t VALUES (1, 1, 0), (2, 2, 5)"]
SHORT_ROW_WAIT = "c SET innodb_lock_wait_timeout = 2"
# A step is a session name and its statement.
CASES = [
    [SHORT_ROW_WAIT, "a SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "a BEGIN", "a UPDATE t SET n = 1 WHERE id IN (1, 2) AND n = 0",
     "c UPDATE t SET n = 6 WHERE id = 2"],
    [SHORT_ROW_WAIT, "a BEGIN", "a UPDATE t SET n = 1 WHERE id = 1", "c INSERT INTO child VALUES (1)"],
    [SHORT_ROW_WAIT, "b SET lock_wait_timeout = 2", "a LOCK TABLES t WRITE", "b INSERT INTO t (id) VALUES (3)", "c INSERT INTO t (id) VALUES (4)",
     "a DO SLEEP(4)", "a UNLOCK TABLES"],
    [SHORT_ROW_WAIT, "a BEGIN", "a SELECT n FROM t FOR SHARE", "c INSERT INTO t (id) VALUES (5)",
     *(f"{name} {statement}" for name in "ba" * 6 for statement in ("BEGIN", "SELECT n FROM t FOR SHARE", "DO SLEEP(0.4)")), "a COMMIT", "b COMMIT"],
]
CONTROL_CASES = [[SHORT_ROW_WAIT, "a BEGIN", "a UPDATE t SET n = 1 WHERE id = 1", "c UPDATE t SET n = 6 WHERE id = 2", "c DELETE FROM t"]]


def run_case(server: Server, steps: list[str]) -> list:
    server.query(*SCHEMA)
    sessions, futures = {name: (server.connect(database="d"), ThreadPoolExecutor(1)) for name in "abc"}, []
    for step in steps:
        connection, pool = sessions[step[0]]
        futures.append(pool.submit(query, connection, step[2:]))
        wait(futures[-1:], timeout=0.8)
    outcomes = [future.exception().args[0] if future.exception() else "OK" for future in futures]
    for connection, _ in sessions.values():
        connection.close()
    return outcomes


def scenario() -> None:
    mysql, node, differences = MySQL(), Cluster().get_leader(), []
    for steps in CONTROL_CASES if IS_CONTROL else CASES:
        outcomes = zip(steps, run_case(mysql, steps), run_case(node, steps))
        differences += [f"{step} gives {actual}, and {expected} in MySQL" for step, expected, actual in outcomes if actual != expected]
    expect(not differences, "\n".join(differences))


run_scenario(scenario)
