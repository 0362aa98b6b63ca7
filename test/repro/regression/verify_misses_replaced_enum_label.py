"""A table whose ENUM label MySQL has logged with a question mark does not pass `verify` and the cutover with that label."""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

LABEL = "\u2708" if IS_CONTROL else "\U0001F69A"


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    source.query("CREATE DATABASE d CHARACTER SET utf8mb4")
    cluster.follow(source)
    source.query(f"CREATE TABLE d.shipments (id INT PRIMARY KEY, mode ENUM('{LABEL}', 'other'))", f"INSERT INTO d.shipments VALUES (1, '{LABEL}')",
                 "CREATE TABLE d.archive SELECT * FROM d.shipments")
    if any(cluster.run("migrate", command, check=IS_CONTROL).returncode for command in ("verify", "cutover")):
        return
    expected, actual = (server.query("SELECT mode FROM d.archive") for server in (source, cluster.get_leader()))
    expect(actual == expected, f"after a successful verify and cutover, the cluster has {actual!a} and the source {expected!a}")


run_scenario(scenario)
