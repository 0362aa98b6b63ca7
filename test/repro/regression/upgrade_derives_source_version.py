"""An upgrade from release 637b8e9, before or after the cutover from MySQL 5.7, keeps the conversions of that source."""
from fixtures import open_migration
from harness import Cluster, MySQL, expect, run_scenario

# MySQL 8 finds the row.
QUERY = "SELECT id FROM d.t WHERE flag"


def follow_source(cluster: Cluster, source: MySQL) -> None:
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, flag JSON)", "INSERT INTO d.t VALUES (1, 'false')")
    cluster.follow(source)


def cut_over(cluster: Cluster) -> None:
    cluster.run("migrate", "cutover", "--no-reverse-stream", "--source-restarts-read-only")


def finish_migration(cluster: Cluster, source: MySQL) -> None:
    follow_source(cluster, source)
    cut_over(cluster)
    cluster.run("migrate", "finish")


def scenario() -> None:
    for name, prepare in ("mysql57-following", follow_source), ("mysql57-finished", finish_migration):
        cluster, source = open_migration(name, "637b8e9", prepare, is_mysql57=True)
        expected = source.query(QUERY)
        if prepare is follow_source:
            cluster.run("migrate", "wait")
            cut_over(cluster)
        actual = cluster.nodes[0].query(QUERY)
        expect(actual == expected, f"{name}: the rows are {actual}, and were {expected} on the source")
        cluster.nodes[0].kill()
        source.kill()


run_scenario(scenario)
