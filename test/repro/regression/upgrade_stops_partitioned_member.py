"""A member of release 4e7f83e that is cut off while the others upgrade can apply what they write."""
import os
import signal

from harness import IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster(binary=os.environ["TRANSLOAD_4E7F83E"], with_links=True)
    old_node = cluster.get_followers()[0]
    old_node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    if not IS_CONTROL:
        cluster.isolate(old_node)
    upgraded_nodes = [node for node in cluster.nodes if node is not old_node]
    for node in upgraded_nodes:
        node.kill(signal.SIGTERM)
        node.command[0] = TRANSLOAD
        node.start()
        wait_until(lambda: node.query("SELECT * FROM d.t"), "the upgraded node")
    upgraded_nodes[0].query("INSERT INTO d.t VALUES (2)")
    cluster.heal()
    wait_until(lambda: not old_node.is_running() or len(old_node.query("SELECT * FROM d.t")) == 2, "the old node")
    expect(old_node.is_running(), "the old member exited: " + old_node.log_path.read_text().splitlines()[-1])


run_scenario(scenario)
