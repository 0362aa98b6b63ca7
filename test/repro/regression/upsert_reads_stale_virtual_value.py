"""During a rolling upgrade, ON DUPLICATE KEY UPDATE must read the same virtual value as SELECT.

UPG-4. Control: the upgraded node writes the row.
"""
import os
import signal

from harness import IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario

INSERT = "INSERT INTO d.t (id, n) VALUES (1, 10)"


def check_scenario() -> None:
    cluster = Cluster(3, binary=os.environ["TRANSLOAD_96EA947"])
    upgraded = cluster.nodes[0]
    upgraded.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT, x INT, v INT AS (HEX(n) = 'a'), KEY (v)) COLLATE utf8mb4_bin",
                   "DO 0" if IS_CONTROL else INSERT)
    upgraded.kill(signal.SIGTERM)
    upgraded.command[0] = TRANSLOAD
    cluster.start()
    cluster.run("member", "transfer-leader", upgraded.address)
    rows = upgraded.query(INSERT if IS_CONTROL else "DO 0", INSERT + " ON DUPLICATE KEY UPDATE x = v", "SELECT x, v FROM d.t")
    expect(rows == [(0, 0)], f"(x, v) = {rows}")


run_scenario(check_scenario)
