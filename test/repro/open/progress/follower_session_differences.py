"""SQL-3: a follower gives the leader's results.

Triggers, each on a follower. Control: the same statements on the leader.
1. SET insert_id = DEFAULT succeeds, and then each write of the session gets error 1180, "may or may not have been committed". Cause (a
   lead): the leader cannot import the exported value (internal/sql/engine/session_state.go:115) and closes the link.
2. In a READ ONLY transaction that has read, CALL of a procedure that starts its own transaction gets error 1213, "the leader changed",
   without any change. Cause (a lead): internal/server/read_only_transaction.go:30 runs it on the follower.
"""
import pymysql

from harness import IS_CONTROL, Cluster, Server, expect, run_scenario

SEQUENCES = [
    ["SET insert_id = DEFAULT", "INSERT INTO t VALUES ()"],
    ["START TRANSACTION READ ONLY", "SELECT * FROM t", "CALL insert_row()"],
]


def execute(node: Server, statements: list[str]) -> object:
    try:
        return node.query(*statements, database="d")
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    cluster = Cluster()
    leader = cluster.get_leader()
    other, differences = leader if IS_CONTROL else cluster.get_followers()[0], []
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY)",
                 "CREATE PROCEDURE d.insert_row() BEGIN START TRANSACTION READ WRITE; INSERT INTO t VALUES (); COMMIT; END")
    for statements in SEQUENCES:
        expected, actual = execute(leader, statements), execute(other, statements)
        if actual not in (expected, 1235):
            differences.append(f"\n{statements}: leader {expected}, follower {actual}")
    expect(not differences, "".join(differences))


run_scenario(scenario)
