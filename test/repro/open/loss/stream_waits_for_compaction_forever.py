"""The brief's "catch-up must outrun the purge" (docs/guarantees.md, Progress): the cluster catches up with a quiet source.

Trigger: while the cluster follows, the source appends rows in key order and updates one slightly older row
for each batch, for about 200 memtable flushes. It then creates an index on a table of 1,000 rows.
With --rebuilds, the source instead rebuilds a small table 260 times, each after one INSERT, which is faster.
Control: the same load without the UPDATE (with --rebuilds: only 150 rebuilds).
Expected: the cluster applies the index and the marker row after it.
Actual: the stream stops for good at the index, also after all nodes restart, so no cutover is possible.
Nothing else writes during a migration, so no later flush can start a compaction.
Cause (proven): as in bulk_write_waits_for_compaction_forever.py, internal/store/commit/files.go:102; its limit applies too.
"""
import signal
import sys
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

STALL_SECONDS = 20


def catches_up(cluster: Cluster) -> bool:
    position, changed_at = None, time.monotonic()
    while time.monotonic() - changed_at < STALL_SECONDS:
        (current, marker_count), = cluster.nodes[0].query("SELECT @@global.gtid_executed, COUNT(*) FROM d.marker")
        if marker_count:
            return True
        if current != position:
            position, changed_at = current, time.monotonic()
        time.sleep(0.5)
    print(f"the applied set has been {position} for {STALL_SECONDS} s")
    return False


def scenario() -> None:
    source = MySQL(["innodb_doublewrite=0"])
    cluster = Cluster(3 if "--rebuilds" in sys.argv else 1, flags=["--memory=256MiB"])
    connection = source.connect()
    query(connection, "CREATE DATABASE d", "USE d", "CREATE TABLE marker (id INT PRIMARY KEY)",
          "CREATE TABLE orders (id INT PRIMARY KEY, status INT, note VARCHAR(1000))", "CREATE TABLE numbers (n INT PRIMARY KEY, m INT)",
          "INSERT INTO numbers (n) VALUES " + ",".join(f"({n})" for n in range(1000)))
    cluster.follow(source)
    if "--rebuilds" in sys.argv:
        for step in range(150 if IS_CONTROL else 260):
            query(connection, f"INSERT INTO orders VALUES ({step}, 0, '')")
            query(connection, f"ALTER TABLE orders MODIFY status {'INT' if step % 2 else 'BIGINT'}")
    else:
        for first in range(0, 2_100_000, 1000):
            query(connection, f"INSERT INTO orders SELECT {first} + n, 0, REPEAT('a', 900) FROM numbers")
            if not IS_CONTROL:
                query(connection, f"UPDATE orders SET status = 1 WHERE id = {first - 1500}")
    query(connection, "CREATE INDEX m ON numbers (m)", "INSERT INTO marker VALUES (1)")
    if catches_up(cluster):
        return
    print(cluster.run("status", check=False).stdout)
    for node in cluster.nodes:
        node.kill(signal.SIGTERM)
    cluster.start()
    expect(False, "the stream stopped on a quiet source, and " + ("only a restart resumed it" if catches_up(cluster) else "stays stopped after a restart"))


run_scenario(scenario)
