"""CORE-2: local reads on one node never go back in time.

Trigger: one connection to a follower, with transload_read_consistency = 'local', reads a counter in a plain transaction and then
outside one, beside writers on the leader. There is no fault. Control: the transaction is READ ONLY.
Expected: the counter never decreases on that connection.
Actual: the second read returns an older value than the first.
Cause (proven): internal/server/routing.go:42 defers a plain BEGIN and sends it to the leader with the first read, whatever the
read consistency. The next local read does not wait until the follower has applied the index of that snapshot.
"""
import threading
import time

from harness import IS_CONTROL, Cluster, cleanup, expect, query, run_scenario

READ = "SELECT n FROM d.t WHERE id = 1"


def scenario() -> None:
    cluster = Cluster(flags=["--binlog-max-size=64MiB"])
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 0)")
    is_done = threading.Event()

    def increment() -> None:
        with leader.connect() as connection:
            while not is_done.is_set():
                query(connection, "UPDATE d.t SET n = n + 1")

    writer = threading.Thread(target=increment)
    writer.start()
    cleanup.callback(writer.join)
    cleanup.callback(is_done.set)

    reader, deadline = follower.connect(), time.monotonic() + 20
    query(reader, READ, "SET transload_read_consistency = 'local'")
    while time.monotonic() < deadline:
        first = query(reader, "START TRANSACTION READ ONLY" if IS_CONTROL else "BEGIN", READ)
        second = query(reader, "COMMIT", READ)
        expect(second >= first, f"one connection read {first} and then {second}")


run_scenario(scenario)
