"""A READ COMMITTED transaction that DDL has passed gets error 1412 on whichever node its next read runs (TXN-13)."""
from concurrent.futures import ThreadPoolExecutor

import pymysql
from harness import Cluster, expect, query, run_scenario, wait_until


def get_outcome(connection: pymysql.Connection, statement: str) -> int | list:
    try:
        return query(connection, statement)
    except pymysql.MySQLError as error:
        return error.args[0]


def check_scenario() -> None:
    cluster = Cluster()
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (n INT)", "INSERT INTO t VALUES (1)", "CREATE VIEW v AS SELECT 1",
                 *(f"CREATE TABLE {name} LIKE t" for name in ("u", "indexed", "written", "held")))
    writer, locker, holder = (follower.connect(database="d") for _ in range(3))
    for connection in writer, locker, holder:
        query(connection, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED")
    failures = []

    def check_outcome(name: str, actual: int | list, expected: int | list) -> None:
        if actual != expected:
            failures.append(f"{name} gives {actual}, expected {expected}")

    # A READ ONLY transaction keeps its metadata locks when it moves to the leader.
    query(holder, "START TRANSACTION READ ONLY", "TABLE held", "SELECT * FROM written FOR SHARE")
    with leader.connect(database="d") as connection:
        query(connection, "SET lock_wait_timeout = 1")
        check_outcome("DDL behind a reader", get_outcome(connection, "ALTER TABLE held ADD m INT"), 1205)
    query(holder, "COMMIT")

    # The leader runs the first read, and the follower the second. DDL behind LOCK TABLES passes the readers of its other tables.
    query(holder, "BEGIN", "TABLE held")
    with ThreadPoolExecutor() as executor, leader.connect(database="d") as connection:
        query(connection, "CREATE TABLE other (m INT)", "LOCK TABLES other WRITE")
        rename = executor.submit(leader.query, "USE d", "RENAME TABLE held TO previous, other TO held")
        wait_until(lambda: "Waiting for table metadata lock" in str(leader.query("SHOW PROCESSLIST")), "the wait of RENAME")
        query(connection, "UNLOCK TABLES")
        rename.result()
    check_outcome("a read on the follower", get_outcome(holder, "TABLE held"), 1412)
    query(holder, "COMMIT")

    query(writer, "BEGIN", "DO 0", "SELECT * FROM t, v, indexed")
    query(locker, "START TRANSACTION READ ONLY", "SELECT * FROM t, v, indexed")
    follower.pause()
    leader.query("USE d", "RENAME TABLE t TO old, u TO t", "ALTER VIEW v AS SELECT 2", "CREATE INDEX n ON indexed (n)")
    follower.resume()
    wait_until(lambda: follower.query("SELECT * FROM d.v") == [(2,)], "the follower")
    for connection, move in (writer, "INSERT INTO written VALUES (1)"), (locker, "SELECT * FROM written FOR SHARE"):
        if (outcome := get_outcome(connection, move)) == 1213:  # The pause has outlasted the link to the leader.
            continue
        expect(isinstance(outcome, list), f"{move} gives {outcome}")
        for statement, expected in ("TABLE t", 1412), ("TABLE v", 1412), ("TABLE indexed", []), ("COMMIT", []), ("TABLE v", [(2,)]):
            check_outcome(f"{statement} after {move}", get_outcome(connection, statement), expected)
    expect(not failures, "\n".join(failures))


run_scenario(check_scenario)
