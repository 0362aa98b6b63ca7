"""UPG-3, UPG-2: the leader writes no format that a member cannot read.

Trigger: in a node-by-node upgrade from 4e7f83e, one old member is partitioned while the other two
restart; a plain INSERT follows. Control: no partition.
Expected: the old member keeps running and catches up.
Actual: it exits with "storage failed ... check the free disk space", and never says to upgrade.
The manual states this limit for a member that was down. Upgrading it loses nothing.
Cause (documented): the members' formats are only in the leader's memory, so a member that has not reported
since the leader's start is not counted (docs/consensus.md "Stored formats").
"""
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
