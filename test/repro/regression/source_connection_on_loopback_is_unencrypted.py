"""The binlog stream from a source on loopback must use TLS by default.

Control: the source's URL has ssl-mode=required.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

QUERY = "SELECT DISTINCT CONNECTION_TYPE FROM performance_schema.threads WHERE PROCESSLIST_COMMAND LIKE 'Binlog Dump%'"


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    if IS_CONTROL:
        source.url += "?ssl-mode=required"
    cluster.follow(source)
    connection_types = wait_until(lambda: source.query(QUERY), "the binlog stream")
    expect(connection_types == [("SSL/TLS",)], f"CONNECTION_TYPE: expected SSL/TLS, actual {connection_types}")


run_scenario(check_scenario)
