"""A streamed index on a prefix of a setting-dependent virtual column blocks the cutover until it is replaced. It does not block a rollback."""
from harness import Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, quotient VARCHAR(30) AS (CONCAT(id / 7)))", "INSERT INTO d.t (id) VALUES (1)")
    cluster.follow(source)
    source.query("ALTER TABLE d.t ADD KEY prefix (quotient(10))")
    cluster.run("migrate", "wait", check=False)
    result = cluster.run("migrate", "cutover", check=False)
    expect(result.returncode != 0 and "only a prefix" in result.stderr, f"the cutover was not rejected for the index: {result.stderr}")
    source.query("ALTER TABLE d.t DROP KEY prefix, ADD KEY whole (quotient)")
    cluster.run("migrate", "wait")
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query("ALTER TABLE d.t DROP KEY whole, ADD KEY prefix (quotient(10))")
    cluster.run("migrate", "verify")
    cluster.run("migrate", "rollback")


run_scenario(scenario)
