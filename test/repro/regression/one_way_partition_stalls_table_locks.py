"""While the leader's connections to one follower hang, LOCK TABLES ... WRITE stops waiting for that follower."""

import time

from harness import IS_CONTROL, Cluster, expect, query, run_scenario


def check_latency():
    cluster = Cluster(with_links=True, flags=["--election-timeout=2s"])
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    connection, durations = leader.connect(), []
    query(connection, "CREATE DATABASE shop", "USE shop", "CREATE TABLE t (id SERIAL)")
    if not IS_CONTROL:
        cluster.links[cluster.nodes.index(leader), cluster.nodes.index(follower)].cut()
    for _ in range(9):
        start_time = time.monotonic()
        query(connection, "LOCK TABLES t WRITE", "INSERT INTO t VALUES ()", "UNLOCK TABLES")
        durations.append(round(time.monotonic() - start_time, 2))
    expect(sorted(durations)[3] < 1.9, f"seconds per locked insert: {durations}")


run_scenario(check_latency)
