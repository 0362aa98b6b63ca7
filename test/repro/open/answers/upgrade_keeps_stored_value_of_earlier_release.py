"""K28: After an upgrade, a STORED column keeps the value that release 96ea947 has computed wrongly.

Control: the current release writes both rows.
"""
import os
import signal

from harness import IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario, wait_until


def check_scenario() -> None:
    cluster = Cluster(1, binary=TRANSLOAD if IS_CONTROL else os.environ["TRANSLOAD_96EA947"])
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT, is_lower INT AS (HEX(n) = 'a') STORED) COLLATE utf8mb4_bin",
               "INSERT INTO d.t (id, n) VALUES (1, 10)")
    node.kill(signal.SIGTERM)
    cluster.binary = node.command[0] = TRANSLOAD
    cluster.start()
    node.query("INSERT INTO d.t (id, n) VALUES (2, 10)")
    try:
        wait_until(lambda: len(node.query("SELECT DISTINCT is_lower FROM d.t")) == 1, "a rewrite", 4)
    except TimeoutError:
        expect(False, f"equal inputs have different stored values: {node.query('TABLE d.t')}")


run_scenario(check_scenario)
