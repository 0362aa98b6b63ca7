"""TXN-1: as in InnoDB, a subquery in SET reads the current row under a shared lock.

Trigger: a READ ONLY transaction on a follower reads a table, another session updates it, and the transaction calls a procedure that also has a plain read.
Control: the transaction runs on the leader.
Actual: the subquery reads the snapshot.
Cause: see journal/bug-read-only-subquery-reads-snapshot.md.
"""
from harness import IS_CONTROL, Cluster, expect, query, run_scenario

STATEMENTS = ["CALL p()", "CALL assign((SELECT n FROM t))"]


def scenario() -> None:
    cluster = Cluster()
    node = cluster.get_leader() if IS_CONTROL else cluster.get_followers()[0]
    node.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (n INT)", "INSERT INTO t VALUES (10)",
               "CREATE PROCEDURE p() BEGIN SET @n = (SELECT n FROM t); SELECT n INTO @old FROM t; END",
               "CREATE PROCEDURE assign(value INT) SELECT value, n INTO @n, @old FROM t")
    with node.connect(database="d") as reader:
        query(reader, "START TRANSACTION READ ONLY", "SELECT * FROM t")
        node.query("UPDATE d.t SET n = 11")
        outdated = [statement for statement in STATEMENTS if query(reader, statement, "SELECT @n") != [(11,)]]
    expect(not outdated, f"these read the snapshot: {outdated}")


run_scenario(scenario)
