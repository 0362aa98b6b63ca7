"""A planned leader change waits for table locks and named locks that are held briefly."""
import threading
import time

import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario

LOCKS = [("BEGIN", "COMMIT")] if IS_CONTROL else [("LOCK TABLES d.t WRITE", "UNLOCK TABLES"), ("DO GET_LOCK('a', 1)", "DO RELEASE_LOCK('a')")]


def scenario() -> None:
    cluster = Cluster()
    node = cluster.get_leader()
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 0)")
    failures, deadline = [], time.monotonic() + 10

    def run_client(acquisition: str, release: str) -> None:
        connection = node.connect()
        while (start := time.monotonic()) < deadline:
            try:
                query(connection, acquisition, "UPDATE d.t SET n = n + 1")
                time.sleep(0.01)
                query(connection, release)
            except pymysql.MySQLError as error:
                if (age := time.monotonic() - start) < 0.5:
                    failures.append(f"error {error.args[0]} {age * 1000:.0f} ms after {acquisition}")
                return

    threads = [threading.Thread(target=run_client, args=statements) for statements in LOCKS]
    for thread in threads:
        thread.start()
    while any(thread.is_alive() for thread in threads):
        cluster.run("member", "transfer-leader", cluster.get_followers()[0].address)
        time.sleep(0.3)
    expect(not failures, "; ".join(failures))


run_scenario(scenario)
