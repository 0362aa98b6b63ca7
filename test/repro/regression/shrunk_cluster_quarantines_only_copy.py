"""A cluster that has shrunk to one node leaves a corrupt sstable in place."""
import contextlib
import signal
import time

import pymysql

from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster(2, flags=["--log-retention=1MiB"])
    node, removed = cluster.nodes
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, payload BLOB)",
               *["INSERT INTO d.t (payload) VALUES " + ",".join(["(RANDOM_BYTES(1000))"] * 1000)] * 5)
    time.sleep(4)
    node.kill(signal.SIGTERM)
    cluster.start()
    cluster.run("member", "remove", removed.address)
    node.query("CREATE TABLE d.intact (id INT)")
    removed.kill()
    if IS_CONTROL:
        node.kill(signal.SIGTERM)
        node.start()
        wait_until(lambda: node.query("SHOW DATABASES"), "the node")
    time.sleep(2)

    table = max(node.data_directory.glob("state/generation-*/*.[sb]*"), key=lambda path: path.stat().st_size)
    with open(table, "r+b") as file:
        file.seek(50000)
        file.write(b"corrupt")
    with contextlib.suppress(pymysql.MySQLError):
        node.query("SELECT COUNT(payload) FROM d.t")
    time.sleep(3)
    expect(table.exists(), "the only copy of the state was moved away: " + node.log_path.read_text().splitlines()[-1])


run_scenario(scenario)
