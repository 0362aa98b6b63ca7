"""An upgraded standby keeps the keys with U+FFFF of release 96ea947, so it misses those rows, and a streamed delete leaves an index entry.

Control: the current release writes the rows.
"""
import os
import signal

from harness import IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario, wait_until

ORDERED_READ = "SELECT id FROM d.t FORCE INDEX (name) WHERE name > 'az' ORDER BY name, id"


def check_scenario() -> None:
    primary, standby = (Cluster(1, binary=TRANSLOAD if IS_CONTROL else os.environ["TRANSLOAD_96EA947"]) for _ in range(2))
    writer, reader = primary.nodes[0], standby.nodes[0]
    writer.query("CREATE DATABASE d COLLATE utf8mb4_unicode_ci", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), KEY (name))",
                 "INSERT INTO t VALUES (1, 'a\uffff'), (2, 'a\uffff'), (3, 'ab')", "CREATE TABLE p (name VARCHAR(9) PRIMARY KEY)", "INSERT INTO p VALUES ('a\uffff')")
    standby.follow(writer)
    for cluster in standby, primary:
        cluster.nodes[0].kill(signal.SIGTERM)
        cluster.binary = cluster.nodes[0].command[0] = TRANSLOAD
        cluster.start()
    for name, node in ("primary", writer), ("standby", reader):
        try:
            wait_until(lambda: node.query(ORDERED_READ) == [(1,), (2,)] and node.query("SELECT 1 FROM d.p WHERE name = 'a\uffff'"), "the rebuild", 30)
        except TimeoutError:
            expect(False, f"the {name} does not find the rows with U+FFFF")
    writer.query("DELETE FROM d.t WHERE id = 1", "DELETE FROM d.p")
    standby.run("migrate", "wait")
    rows = reader.query("SELECT id FROM d.t FORCE INDEX (name) ORDER BY name, id") + reader.query("TABLE d.p")
    expect(rows == [(3,), (2,)], f"rows: expected 3 and 2, actual {rows!a}")
    standby.run("migrate", "verify")
    standby.run("migrate", "cutover")


run_scenario(check_scenario)
