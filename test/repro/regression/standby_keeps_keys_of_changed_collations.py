"""An upgraded standby keeps the keys with U+FFFF of release 96ea947, so it misses those rows, and a streamed delete leaves an index entry.

Control: the current release writes the rows.
"""
from fixtures import CURRENT_RELEASE, unpack_standby
from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until

ORDERED_READ = "SELECT id FROM d.t FORCE INDEX (name) WHERE name > 'az' ORDER BY name, id"


def follow_primary(primary: Cluster, standby: Cluster, _: object) -> None:
    writer = primary.nodes[0]
    writer.query("CREATE DATABASE d COLLATE utf8mb4_unicode_ci", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), KEY (name))",
                 "INSERT INTO t VALUES (1, 'a\uffff'), (2, 'a\uffff'), (3, 'ab')", "CREATE TABLE p (name VARCHAR(9) PRIMARY KEY)", "INSERT INTO p VALUES ('a\uffff')")
    standby.follow(writer)


def check_scenario() -> None:
    primary, standby = unpack_standby("standby-collation-keys", CURRENT_RELEASE if IS_CONTROL else "96ea947", follow_primary)
    writer, reader = primary.nodes[0], standby.nodes[0]
    standby.start()
    primary.start()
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
