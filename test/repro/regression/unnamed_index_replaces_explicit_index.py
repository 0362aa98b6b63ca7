"""A streamed index without a name does not replace an explicit index on its first column."""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, status INT, KEY (status))", "INSERT INTO d.t VALUES (1, 1)")
    cluster.follow(source)
    source.query(f"ALTER TABLE d.t ADD INDEX {'status_2' if IS_CONTROL else ''} (status, id)")
    result = cluster.run("migrate", "cutover", check=False)
    expected, actual = (sorted(row[2:5] for row in server.query("SHOW INDEX FROM d.t")) for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"the cluster has {actual} and the source {expected}; cutover: {result.stderr.strip()[:120]}")
    assert result.returncode == 0, result.stderr


run_scenario(scenario)
