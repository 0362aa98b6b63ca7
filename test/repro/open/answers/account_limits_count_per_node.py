"""SEC-3, SEC-1: account locks and resource limits hold. docs/compatibility.md says that they count per node.

Trigger: logins go to different nodes. Control: all go to one node.
Expected, as on the MySQL server that the cluster replaces: an account that FAILED_LOGIN_ATTEMPTS has
locked without a time limit stays locked, and MAX_USER_CONNECTIONS 1 allows one connection.
Actual: the locked account logs in on the next node, and each node allows its own connection.
Cause (documented): the counts are in each node's memory (internal/server/login.go,
internal/server/resource_limits.go), and a lock is never committed.
"""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, Server, expect, run_scenario


def try_connect(node: Server, **options: str) -> pymysql.Connection | None:
    try:
        return node.connect(**options)
    except pymysql.MySQLError as error:
        assert error.args[0] in (1045, 1226, 3955), error
        return None


def scenario() -> None:
    cluster, violations = Cluster(), []
    first, second = cluster.nodes[0], cluster.nodes[0 if IS_CONTROL else 1]
    first.query(f"CREATE USER guarded IDENTIFIED BY '{PASSWORD}' FAILED_LOGIN_ATTEMPTS 2 PASSWORD_LOCK_TIME UNBOUNDED",
                f"CREATE USER limited IDENTIFIED BY '{PASSWORD}' WITH MAX_USER_CONNECTIONS 1")
    for _ in range(2):
        try_connect(first, user="guarded", password="mistyped")
    assert try_connect(first, user="guarded") is None
    if try_connect(second, user="guarded"):
        violations.append("a locked account logged in on another node")
    if all([try_connect(first, user="limited"), try_connect(second, user="limited")]):
        violations.append("MAX_USER_CONNECTIONS 1 allowed two connections")
    expect(not violations, "; ".join(violations))


run_scenario(scenario)
