"""DROP DEFAULT hides CURRENT_TIMESTAMP only once no member runs release 637b8e9, so all members keep the same catalog.

The script has no control.
"""

import os

from harness import TRANSLOAD, Cluster, Server, expect, run_scenario, wait_until


def drop_default(cluster: Cluster, table: str) -> None:
    cluster.nodes[0].query(f"DROP TABLE IF EXISTS d.{table}", f"CREATE TABLE d.{table} (id INT PRIMARY KEY, at TIMESTAMP NOT NULL DEFAULT NOW())",
                           f"ALTER TABLE d.{table} ALTER at DROP DEFAULT")


def has_hidden_default(cluster: Cluster, table: str) -> bool:
    extras = [node.query(f"SHOW COLUMNS FROM d.{table}")[1][5] for node in cluster.nodes]
    expect(len(set(extras)) == 1, f"the members disagree on d.{table}: {extras}")
    return extras[0] == "DEFAULT_GENERATED"


def restart_node(cluster: Cluster, node: Server, binary: str) -> None:
    node.kill()
    for other in cluster.nodes:
        if other is not node:
            wait_until(lambda: other.query("SHOW DATABASES"), "a leader among the other members")
    node.command[0] = binary
    cluster.start()


def check_scenario() -> None:
    old_binary = os.environ["TRANSLOAD_637B8E9"]
    cluster = Cluster(3, binary=old_binary)
    old_member = cluster.get_leader()
    old_member.query("CREATE DATABASE d")
    for node in cluster.get_followers():
        restart_node(cluster, node, TRANSLOAD)
    restart_node(cluster, old_member, old_binary)
    drop_default(cluster, "mixed")
    expect(not has_hidden_default(cluster, "mixed"), "an upgraded leader hid the default beside an old member")
    restart_node(cluster, old_member, TRANSLOAD)
    wait_until(lambda: drop_default(cluster, "upgraded") or has_hidden_default(cluster, "upgraded"), "a hidden default after the upgrade")
    expect(not has_hidden_default(cluster, "mixed"), "the upgrade changed d.mixed")


run_scenario(check_scenario)
