"""Locks after failed logins, connection limits and hourly limits count over all nodes."""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, Server, expect, query, run_scenario, wait_until


def try_connect(node: Server, **options: str) -> pymysql.Connection | None:
    try:
        return node.connect(**options)
    except pymysql.MySQLError as error:
        assert error.args[0] in (1045, 1226, 3955), error
        return None


def is_refused(connection: pymysql.Connection) -> bool:
    try:
        query(connection, "DO 0")
        return False
    except pymysql.MySQLError as error:
        assert error.args[0] == 1226, error
        return True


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
    first.query(f"CREATE USER hourly IDENTIFIED BY '{PASSWORD}' WITH MAX_CONNECTIONS_PER_HOUR 2 MAX_QUERIES_PER_HOUR 1000")
    busy, other = first.connect(user="hourly"), second.connect(user="hourly")
    if try_connect(second, user="hourly"):
        violations.append("MAX_CONNECTIONS_PER_HOUR 2 allowed three connections")
    expect(not violations, "; ".join(violations))
    while not is_refused(busy):
        pass
    wait_until(lambda: is_refused(other), "MAX_QUERIES_PER_HOUR on the other node", timeout=30)
    first.query("ALTER USER guarded ACCOUNT UNLOCK")
    expect(try_connect(second, user="guarded"), "an unlocked account was refused")


run_scenario(scenario)
