"""Without a quorum, a proxied application's read on the cluster must end like any other application's: with a closed connection (K108)."""
from concurrent.futures import ThreadPoolExecutor

import pymysql
from harness import PASSWORD, Cluster, MySQL, expect, query, run_scenario

EXPECTED_ERRORS = {"SELECT * FROM d.t": 2013, "BEGIN": 2013, "INSERT INTO d.t VALUES (1)": 1290}


def get_error_number(connection: pymysql.Connection, statement: str) -> int:
    try:
        query(connection, statement)
    except pymysql.MySQLError as error:
        return error.args[0]
    return 0


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    node = cluster.get_followers()[0]
    node.query("SELECT * FROM d.t")  # The node then knows of the proxy.
    connections = [node.connect(user="app") for _ in EXPECTED_ERRORS]
    cluster.run("migrate", "cutover")
    node.query("SELECT * FROM d.t")
    for connection in connections:
        query(connection, "SELECT * FROM d.t")
    for other in cluster.nodes:
        if other is not node:
            other.kill()
    with ThreadPoolExecutor() as executor:
        actual = dict(zip(EXPECTED_ERRORS, executor.map(get_error_number, connections, EXPECTED_ERRORS)))
    expect(actual == EXPECTED_ERRORS, f"expected {EXPECTED_ERRORS}, actual {actual}")


run_scenario(check_scenario)
