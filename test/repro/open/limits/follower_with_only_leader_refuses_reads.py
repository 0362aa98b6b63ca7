"""P4, CLIENT-2: any node serves linearizable reads while the cluster has a quorum.

Trigger: in five nodes, a follower is cut off from the other followers, but not from the leader.
Control: no partition.
Expected: its reads succeed, as its writes do. Actual: every read gets 1290 after 3 s.
Cause (documented): a follower confirms the leader's term with the other voters itself
(docs/internals/consensus.md "Reads"), and never falls back to asking the leader to do so.
"""
import time

import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario


def scenario() -> None:
    cluster = Cluster(5, ["--memory=512MiB"], with_links=True)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    connection = follower.connect()
    query(connection, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    for pair, link in cluster.links.items():
        if not IS_CONTROL and cluster.nodes.index(follower) in pair and cluster.nodes.index(leader) not in pair:
            link.cut()
    time.sleep(2)
    errors = []
    for row_id in range(3):
        query(connection, f"INSERT INTO d.t VALUES ({row_id})")
        try:
            query(connection, "SELECT * FROM d.t")
            return
        except pymysql.MySQLError as error:
            errors.append(error)
    expect(False, f"three writes succeeded through the follower, and three reads failed: {errors[0]}")


run_scenario(scenario)
