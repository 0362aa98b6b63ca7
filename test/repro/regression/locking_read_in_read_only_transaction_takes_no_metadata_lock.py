"""In a READ ONLY transaction, one statement reads a table plainly, and also takes a row lock on another table or calls a named-lock function.

TXN-13: DDL waits for transactions that read its table; a passed reader keeps its definition or gets 1412.
Control: the transaction is not READ ONLY.
"""
import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario

STATEMENTS = ("SELECT name FROM a, other FOR SHARE OF other", "SELECT name FROM a WHERE GET_LOCK('name', 0)", "SELECT name FROM a WHERE IS_FREE_LOCK('unused')")


def check_scenario() -> None:
    server = Cluster(1).nodes[0]
    server.query("CREATE DATABASE d", "USE d", "CREATE TABLE other (id INT PRIMARY KEY)", "INSERT INTO other VALUES (1)",
                 *(text for name in "ab" for text in (f"CREATE TABLE {name} (name CHAR(1) PRIMARY KEY)", f"INSERT INTO {name} VALUES ('{name}')")))
    violations = []
    for statement in STATEMENTS:
        with server.connect(database="d") as reader:
            expected = query(reader, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN" if IS_CONTROL else "START TRANSACTION READ ONLY", statement)
            try:
                server.query("SET lock_wait_timeout = 1", "RENAME TABLE a TO x, b TO a, x TO b", database="d")
            except pymysql.MySQLError as error:
                if error.args[0] != 1205:
                    raise
            else:
                violations.append(f"after {statement!r}, RENAME did not wait; the reads gave {expected} and {query(reader, 'SELECT * FROM a')}")
            query(reader, "COMMIT", "DO RELEASE_ALL_LOCKS()")
    expect(not violations, "\n".join(violations))


run_scenario(check_scenario)
