"""A planned leader change fails a write with error 1213 if an autocommit FOR UPDATE ran between it and its commit ID (CLIENT-1).

Control: no locking read.
"""
# Depends on timing.
import concurrent.futures

import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario


def check_scenario() -> None:
    cluster = Cluster(3, ["--election-timeout=3s"])
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.counters (n INT)", "INSERT INTO d.counters VALUES (0)")
    connections, failures = {"leader": leader.connect(), "follower": follower.connect()}, []
    for connection in connections.values():
        query(connection, "TRANSLOAD COMMIT ID", "DO 1" if IS_CONTROL else "SELECT n FROM d.counters FOR UPDATE")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        transfer = executor.submit(cluster.run, "member", "transfer-leader")
        concurrent.futures.wait([transfer], timeout=1)
        for role, connection in connections.items():
            try:
                query(connection, "UPDATE d.counters SET n = n + 1")
            except pymysql.MySQLError as error:
                failures.append(f"the write on the {role} got {error}")
        transfer.result()
    expect(not failures, "\n".join(failures))


run_scenario(check_scenario)
