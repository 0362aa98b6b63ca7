"""One follower without clients has a slow link. Each instant ALTER then blocks the table's reads and writes on the healthy majority.

CORE-12 (a slow link to a follower does not stop the majority), DDL-2 (writers wait for the commit). Control: no delay.
"""
# Depends on timing.
import collections
import os
import threading
import time

import pymysql
from harness import IS_CONTROL, Cluster, Server, expect, query, run_scenario

DELAY_SECONDS = float(os.environ.get("DELAY_SECONDS", 0.4))


def check_scenario() -> None:
    cluster = Cluster(3, with_links=True)
    leader, (healthy, slow) = cluster.get_leader(), cluster.get_followers()
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, v INT)", "INSERT INTO d.t VALUES (1, 1)")
    leader.query("ALTER TABLE d.t ADD c INT")  # The first poll opens its connection, which on a slow link exceeds the timeout.
    max_latencies = collections.defaultdict(float)

    def repeat_statement(name: str, node: Server, statement: str) -> None:
        connection = node.connect()
        while True:
            start_time = time.monotonic()
            try:
                query(connection, statement)
            except pymysql.OperationalError:
                return
            max_latencies[name] = max(max_latencies[name], round(time.monotonic() - start_time, 2))
            time.sleep(0.005)

    for workload in ("read", healthy, "SELECT v FROM d.t"), ("write", leader, "UPDATE d.t SET v = v + 1"):
        threading.Thread(target=repeat_statement, args=workload, daemon=True).start()
    for pair, link in cluster.links.items():
        if cluster.nodes.index(slow) in pair and not IS_CONTROL:
            link.delay_seconds = DELAY_SECONDS
    time.sleep(3)
    print("before DDL:", dict(max_latencies))
    stalls = []
    for index in range(4):
        max_latencies.clear()
        leader.query(f"ALTER TABLE d.t ADD c{index} INT")
        time.sleep(0.3)
        stalls.append(dict(max_latencies))
    print("during each DDL:", stalls)
    expect(sum(max(stall.values()) > 0.5 for stall in stalls) < 2, f"the longest latencies in seconds were {stalls}")


run_scenario(check_scenario)
