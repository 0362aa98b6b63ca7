"""SQL-3: a READ ONLY transaction on a follower acts as on the leader, or gets error 1235.

Trigger: on a follower, a READ ONLY transaction sets a savepoint and then takes its first lock; or it executes prepared DDL.
Control: the same statements on the leader.
Expected (MySQL 8.4, the leader): every statement succeeds.
Actual: the savepoint is gone (1305). EXECUTE gets 1290, "this node is not the leader", on a healthy cluster.
Cause (proven): internal/sql/engine/shared_snapshot.go:57 replaces the local transaction with a new one on the leader, without
its savepoints. internal/server/read_only_transaction.go:23 runs EXECUTE locally and does not forward it after its implicit commit.
"""
import pymysql

from harness import IS_CONTROL, Cluster, expect, run_scenario

CASES = [
    ["START TRANSACTION READ ONLY", "SAVEPOINT s", "SELECT * FROM t FOR SHARE", "ROLLBACK TO s"],
    ["SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "START TRANSACTION READ ONLY", "SAVEPOINT s", "SELECT * FROM t",
     "SELECT GET_LOCK('report', 0)", "RELEASE SAVEPOINT s"],
    ["START TRANSACTION READ ONLY", "SELECT * FROM t", "PREPARE p FROM 'CREATE TABLE u (id INT)'", "EXECUTE p"],
]


def scenario() -> None:
    cluster, failures = Cluster(), []
    node = cluster.get_leader() if IS_CONTROL else cluster.get_followers()[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    for statements in CASES:
        try:
            node.query(*statements, database="d")
        except pymysql.MySQLError as error:
            if error.args[0] != 1235:
                failures.append(f"{statements[-1]}: {error}")
    expect(not failures, "; ".join(failures))


run_scenario(scenario)
