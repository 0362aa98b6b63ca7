"""A local read on a follower is not older than the session's last transaction, which ran on the leader."""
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

    reader, deadline = follower.connect(), time.monotonic() + 10
    query(reader, READ, "SET transload_read_consistency = 'local'")
    while time.monotonic() < deadline:
        first = query(reader, "START TRANSACTION READ ONLY" if IS_CONTROL else "BEGIN", READ)
        second = query(reader, "COMMIT", READ)
        expect(second >= first, f"one connection read {first} and then {second}")


run_scenario(scenario)
