"""SQL-3 (minor): after `DO f()` of a function that reads no table, a READ ONLY transaction on the leader gets 1213 at a planned transfer.

It survives on a follower, with `SELECT f()`, and on afe241f. CLIENT-1 holds: the transfer waits until the transaction is 1 s old.
Cause, inferred: a DO or SET that calls a stored function binds the transaction to the leader's epoch, even if it locks no row.
CHANGELOG.md documents this only for subqueries, which do lock rows. --control uses SELECT instead of DO.
"""
from harness import IS_CONTROL, Cluster, Violation, pymysql, query, run_scenario


def check_transfer() -> None:
    cluster = Cluster()
    connection = cluster.get_leader().connect()
    query(connection, "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY)", "CREATE FUNCTION f() RETURNS INT DETERMINISTIC RETURN 1",
          "START TRANSACTION READ ONLY", "SELECT * FROM t", "SELECT f()" if IS_CONTROL else "DO f()")
    cluster.run("member", "transfer-leader")
    try:
        query(connection, "SELECT * FROM t", "COMMIT")
    except pymysql.MySQLError as error:
        raise Violation(f"the READ ONLY transaction failed: {error}") from error


run_scenario(check_transfer)
