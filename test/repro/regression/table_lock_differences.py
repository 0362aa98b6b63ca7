"""LOCK TABLES and RENAME TABLE block, refuse and order statements as in MySQL."""
from concurrent.futures import ThreadPoolExecutor, wait

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

SCHEMA = ["DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d",
          *(f"CREATE TABLE {name} (id INT PRIMARY KEY)" for name in ("t", "t_new", "t_sentry", "audited", "audit")),
          "CREATE VIEW v AS SELECT * FROM t", "CREATE PROCEDURE add_row() INSERT INTO t VALUES (9)",
          "CREATE TRIGGER log_insert AFTER INSERT ON audited FOR EACH ROW INSERT INTO audit VALUES (NEW.id)"]
# A step is a session name and its statement.
CASES = [
    ["a LOCK TABLES v READ", "b INSERT INTO t VALUES (1)", "a SELECT * FROM v", "a UNLOCK TABLES"],
    ["a LOCK TABLES v WRITE", "a INSERT INTO v VALUES (1)", "a UNLOCK TABLES"],
    ["a LOCK TABLES audited WRITE", "b INSERT INTO audit VALUES (1)", "a INSERT INTO audited VALUES (1)", "a UNLOCK TABLES"],
    ["a LOCK TABLES t READ", "a CALL add_row()", "a TRUNCATE t", "a UNLOCK TABLES"],
    ["a LOCK TABLES t WRITE, t_sentry WRITE", "b RENAME TABLE t TO t_sentry, t_new TO t", "a DROP TABLE t_sentry", "a UNLOCK TABLES"],
    ["a LOCK TABLES t WRITE", "b INSERT INTO t VALUES (1)", "c RENAME TABLE t TO t_old, t_new TO t", "a UNLOCK TABLES", "c DO 0", "b SELECT * FROM t"],
]
CONTROL_CASES = [["a LOCK TABLES t READ", "b INSERT INTO t VALUES (1)", "a SELECT * FROM t", "a DELETE FROM t", "a UNLOCK TABLES"]]


def run_case(server: Server, steps: list[str]) -> list:
    server.query(*SCHEMA)
    sessions, futures = {name: (server.connect(database="d"), ThreadPoolExecutor(1)) for name in "abc"}, []
    for step in steps:
        connection, pool = sessions[step[0]]
        futures.append(pool.submit(query, connection, step[2:]))
        wait(futures[-1:], timeout=1)
    return [error.args[0] if isinstance(error := future.exception(), pymysql.MySQLError) else future.result() for future in futures]


def scenario() -> None:
    mysql, node, differences = MySQL(), Cluster().get_leader(), []
    for steps in CONTROL_CASES if IS_CONTROL else CASES:
        expected, actual = run_case(mysql, steps), run_case(node, steps)
        if 1235 not in actual:
            differences += [f"after {steps[0][2:]}: {step} gives {got}, and {wanted} in MySQL" for step, wanted, got in zip(steps, expected, actual) if got != wanted]
    expect(not differences, "\n".join(differences))


run_scenario(scenario)
