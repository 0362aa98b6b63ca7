"""A partitioned MyISAM table is refused before the load starts."""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT) ENGINE=MyISAM" + ("" if IS_CONTROL else " PARTITION BY HASH (id) PARTITIONS 2"),
                 "INSERT INTO d.t VALUES (1)")
    if cluster.run("migrate", "start", "--source", source.url, check=IS_CONTROL).returncode:
        return
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, result.stderr.strip().rpartition("\n")[2])


run_scenario(scenario)
