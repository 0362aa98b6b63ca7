"""LIMIT-4, CLIENT-3, DDL-1: large transactions commit, and schema changes finish.

Trigger: rows are appended to a table in key order, and each batch updates one slightly older row (an
order changes its status), for about 200 memtable flushes. With --rebuilds, the trigger is instead 204
rebuilds of a table of a few rows, each after one INSERT; that takes six seconds.
Control: the same load without the UPDATE (with --rebuilds: only 150 rebuilds).
Expected: CREATE INDEX on a table of 1,000 rows and a 40 MB INSERT ... SELECT finish.
Actual: both wait without end on an idle node with ample disk space, also after a restart. No error is logged.
Cause (proven by a goroutine dump and a listing of the LSM): internal/store/commit/files.go:102 waits until
Pebble's ReadAmp, which counts L0 sublevels, is at most 200. Each flushed file overlaps only the one before
it, so each adds a sublevel while the overlap depth at any key stays at 2. Pebble starts an L0 compaction by
that depth (internal/store/storage/options.go:102) or at 500 files, so no compaction is running or due.
Limit: no other key range may be written meanwhile. With a secondary index, or a second table that is updated in
every flush, the files overlap deeply and are compacted.
"""
import signal
import sys

import pymysql
from harness import IS_CONTROL, Cluster, expect, query, run_scenario

TIMEOUT = 12


def finishes(node, statement: str) -> bool:
    try:
        node.query(statement, database="d", read_timeout=TIMEOUT)
        return True
    except pymysql.OperationalError as error:
        if "timed out" not in str(error):
            raise
        return False


def scenario() -> None:
    cluster = Cluster(1, flags=["--memory=256MiB", "--binlog-max-size=200MiB"])
    node = cluster.nodes[0]
    connection = node.connect()
    query(connection, "CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY, status INT, note VARCHAR(1000))",
          "CREATE TABLE archive (id INT PRIMARY KEY, note VARCHAR(1000))", "CREATE TABLE numbers (n INT PRIMARY KEY, m INT)",
          "INSERT INTO numbers (n) VALUES " + ",".join(f"({n})" for n in range(1000)))
    if "--rebuilds" in sys.argv:
        for step in range(150 if IS_CONTROL else 260):
            query(connection, f"INSERT INTO orders VALUES ({step}, 0, '')")
            if not finishes(node, f"ALTER TABLE orders MODIFY status {'INT' if step % 2 else 'BIGINT'}"):
                print(f"rebuild {step + 1} does not finish")
                break
    else:
        for first in range(0, 2_400_000, 1000):
            query(connection, f"INSERT INTO orders SELECT {first} + n, 0, REPEAT('a', 900) FROM numbers")
            if not IS_CONTROL:
                query(connection, f"UPDATE orders SET status = 1 WHERE id = {first - 1500}")
    stuck = []
    if not finishes(node, "CREATE INDEX first_index ON numbers (m)"):
        stuck.append("CREATE INDEX")
    if not finishes(node, "INSERT INTO archive SELECT a.n * 1000 + b.n, REPEAT('a', 900) FROM numbers a, numbers b WHERE a.n < 45"):
        stuck.append("a 40 MB transaction")
    node.kill(signal.SIGTERM)
    cluster.start()
    if not finishes(node, "CREATE INDEX second_index ON numbers (m, n)"):
        stuck.append("CREATE INDEX after a restart")
    expect(not stuck, f"no answer within {TIMEOUT} s on an idle node: {', '.join(stuck)}")


run_scenario(scenario)
