"""A proxied session in the source's default zone SYSTEM, which is not UTC, gets the cluster's default zone."""
import os

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario

INSERT = "INSERT INTO d.t VALUES ('{}', '2024-01-01 12:00:00')"


def scenario() -> None:
    os.environ["TZ"] = "JST-9"
    source, cluster = MySQL(["default_time_zone=+09:00"] if IS_CONTROL else []), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (writer VARCHAR(20) PRIMARY KEY, due_time TIMESTAMP)",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source, *([] if IS_CONTROL else ["--exclude", "setting:time_zone"]))
    node = cluster.get_leader()
    node.query("SET GLOBAL time_zone = '+09:00'")
    cluster.run("migrate", "proxy", "--enable")
    pooled = node.connect(user="app")
    query(pooled, INSERT.format("before the cutover"))
    cluster.run("migrate", "cutover")
    query(pooled, INSERT.format("moved connection"))
    rows = node.query(INSERT.format("new connection"), "SELECT writer, CAST(due_time AS CHAR) FROM d.t", user="app")
    expect({due_time for _, due_time in rows} == {"2024-01-01 12:00:00"}, f"the same INSERT stored {rows}")


run_scenario(scenario)
