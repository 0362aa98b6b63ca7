"""A migration whose position is empty does not continue from an unrelated server."""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    staging, production, cluster = MySQL(), MySQL(), Cluster(1)
    for server, rows in (staging, "(1, 'staging')"), (production, "(1, 'production'), (2, 'production')"):
        server.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, origin VARCHAR(20))",
                     f"INSERT INTO d.t VALUES {rows}", "RESET BINARY LOGS AND GTIDS")
    if IS_CONTROL:
        staging.query("INSERT INTO d.t VALUES (9, 'staging')")
    cluster.follow(staging)
    cluster.run("migrate", "abort")
    production.query("INSERT INTO d.t VALUES (3, 'production')")
    if cluster.run("migrate", "start", "--source", production.url, check=False).returncode:
        return
    cluster.run("migrate", "wait")
    cluster.run("migrate", "cutover")
    expected, actual = (server.query("SELECT * FROM d.t ORDER BY id") for server in (production, cluster.nodes[0]))
    expect(actual == expected, f"after the cutover the cluster has {actual}, and the source {expected}")


run_scenario(scenario)
