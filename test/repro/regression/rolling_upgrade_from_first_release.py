"""A cluster of release 95ef8f9 upgrades node by node under traffic."""
import contextlib
import os
import signal
import threading
import time

import pymysql

from harness import IS_CONTROL, TRANSLOAD, Cluster, Server, expect, run_scenario, wait_until


def write_continuously(node: Server) -> None:
    while True:
        with contextlib.suppress(pymysql.MySQLError):
            node.query("INSERT INTO d.t VALUES ()")
        time.sleep(0.02)


def scenario() -> None:
    cluster = Cluster(binary=os.environ["TRANSLOAD_D233862" if IS_CONTROL else "TRANSLOAD_95EF8F9"])
    leader, followers = cluster.get_leader(), cluster.get_followers()
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY)")
    for node in cluster.nodes:
        threading.Thread(target=write_continuously, args=(node,), daemon=True).start()
    failures = []
    for node in followers[0], leader, followers[1]:
        node.kill(signal.SIGTERM)
        node.command[0] = TRANSLOAD
        node.start()
        time.sleep(3)
        try:
            wait_until(lambda: node.query("SELECT COUNT(*) FROM d.t"), "the upgraded node", 15)
        except TimeoutError:
            failures.append(f"{node.address} answers no read 18 s after its upgrade")
        for other in cluster.nodes:
            if not other.is_running():
                failures.append(f"{other.address} exited: {other.log_path.read_text().splitlines()[-1]}")
    expect(not failures, "; ".join(failures))


run_scenario(scenario)
