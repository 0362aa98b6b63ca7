"""TXN-1: as in InnoDB, a subquery in SET reads the current row under a shared lock.

Trigger: a READ ONLY transaction on a follower reads a table, another session updates it, and the transaction calls a procedure with such a SET.
Control: the transaction runs on the leader.
Actual: the subquery reads the snapshot.
Cause: see journal/bug-read-only-subquery-reads-snapshot.md.
"""
from harness import IS_CONTROL, Cluster, expect, query, run_scenario


def scenario() -> None:
    cluster = Cluster()
    node = cluster.get_leader() if IS_CONTROL else cluster.get_followers()[0]
    node.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (n INT)", "INSERT INTO t VALUES (10)", "CREATE PROCEDURE p() SET @n = (SELECT n FROM t)")
    with node.connect(database="d") as reader:
        query(reader, "START TRANSACTION READ ONLY", "SELECT * FROM t")
        node.query("UPDATE d.t SET n = 11")
        rows = query(reader, "CALL p()", "SELECT @n")
    expect(rows == [(11,)], f"the subquery gives {rows}, and 11 in MySQL")


run_scenario(scenario)
