"""A rolling upgrade from release 637b8e9, before or after the cutover from MySQL 5.7, keeps the conversions of that source.

Control: no node is upgraded.
"""
import os
import signal

from harness import IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario

# MySQL 8 finds the row.
QUERY = "SELECT id FROM d.t WHERE flag"


def upgrade_nodes(cluster: Cluster) -> None:
    if IS_CONTROL:
        return
    for node in [*cluster.get_followers(), cluster.get_leader()]:
        node.kill(signal.SIGTERM)
        node.command[0] = TRANSLOAD
        cluster.start()
    cluster.binary = TRANSLOAD


def scenario() -> None:
    for upgrades_first in False, True:
        source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(binary=os.environ["TRANSLOAD_637B8E9"])
        source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, flag JSON)", "INSERT INTO d.t VALUES (1, 'false')")
        expected = source.query(QUERY)
        cluster.follow(source)
        if upgrades_first:
            upgrade_nodes(cluster)
        cluster.run("migrate", "cutover", "--no-reverse-stream", "--source-restarts-read-only")
        if not upgrades_first:
            cluster.run("migrate", "finish")
            upgrade_nodes(cluster)
        for node in cluster.nodes:
            actual = node.query(QUERY)
            expect(actual == expected, f"upgrades_first={upgrades_first}: the rows are {actual}, and were {expected} on the source")


run_scenario(scenario)
