"""A READ ONLY transaction on a follower keeps its savepoints when it locks, and ends before prepared DDL."""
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
            failures.append(f"{statements[-1]}: {error}")
    expect(not failures, "; ".join(failures))


run_scenario(scenario)
