"""TXN-1: transactions behave as in InnoDB, on any node; a READ ONLY transaction refuses writes with 1792.

Trigger: on a follower, inside START TRANSACTION READ ONLY, a client calls a procedure whose first statement is START TRANSACTION, and
(a) a DECLARE before that fails, so the read-only transaction stays open, or (b) the procedure ends with SET TRANSACTION READ ONLY.
Expected: the next INSERT gets 1792, as on MySQL, the leader and 443ddc7.
Actual: it commits. In (a) the transaction and its snapshot have ended unreported.
Control: the client uses the leader.
Cause: routeInReadOnlyTransaction (server/read_only_transaction.go) rolls back before forwarding, because StartsWithCommit skips declarations
that can fail; and since 90e2cc3 its deferred AbandonDeferredBegin also clears the characteristics that the procedure has set.
"""
import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario

BODIES = {
    "failing_declaration": "DECLARE x INT DEFAULT 'a'; START TRANSACTION; INSERT INTO t VALUES (1);",
    "set_transaction": "START TRANSACTION READ WRITE; INSERT INTO t VALUES (1); COMMIT; SET TRANSACTION READ ONLY;",
}


def get_error_number(connection: pymysql.Connection, statement: str) -> int:
    try:
        query(connection, statement)
        return 0
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    cluster, error_numbers = Cluster(3), {}
    node = cluster.get_leader() if IS_CONTROL else cluster.get_followers()[0]
    node.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (a INT)", *(f"CREATE PROCEDURE {name}() BEGIN {body} END" for name, body in BODIES.items()))
    for name in BODIES:
        with node.connect(database="d") as connection:
            query(connection, "START TRANSACTION READ ONLY")
            get_error_number(connection, f"CALL {name}()")
            error_numbers[name] = get_error_number(connection, "INSERT INTO t VALUES (2)")
    expect(set(error_numbers.values()) == {1792}, f"error numbers of the INSERT after each procedure: {error_numbers}, expected 1792")


run_scenario(scenario)
