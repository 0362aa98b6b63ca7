"""Writers that saturate the leader make an online index build take at most 20 times as long.

Trigger: 16 clients update 2,000 rows at a time on a node with two cores. Control: no writers.
Actual: the build is still running at that limit.
Cause: see journal/resumable-schema-changes.md#saturating-writers.
"""
# Depends on timing.
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, Cluster, Server, expect, query, run_scenario

BATCH_ROW_COUNT, BATCH_COUNT, WRITER_COUNT, MAXIMUM_RATIO = 2000, 200, 16, 20


def update_rows(node: Server, stop: threading.Event) -> None:
    connection = node.connect()
    while not stop.is_set():
        first_id = random.randrange(BATCH_COUNT) * BATCH_ROW_COUNT
        query(connection, f"UPDATE d.t SET k = k + 1 WHERE id BETWEEN {first_id} AND {first_id + BATCH_ROW_COUNT - 1}")


def scenario() -> None:
    cluster = Cluster(1, start=False)
    cluster.nodes[0].command[:0] = ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))]
    cluster.start()
    node = cluster.get_leader()
    node.query("CREATE DATABASE d", "USE d", "CREATE TABLE numbers (n INT PRIMARY KEY)", "CREATE TABLE t (id INT PRIMARY KEY, k INT)",
               "INSERT INTO numbers VALUES " + ",".join(f"({number})" for number in range(BATCH_ROW_COUNT)),
               *[f"INSERT INTO t SELECT n + {index * BATCH_ROW_COUNT}, CRC32(n + {index}) >> 8 FROM numbers" for index in range(BATCH_COUNT)])
    start_time = time.monotonic()
    node.query("CREATE INDEX k ON d.t (k)")
    idle_duration, stop = time.monotonic() - start_time, threading.Event()
    node.query("DROP INDEX k ON d.t")
    with ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
        writers = [executor.submit(update_rows, node, stop) for _ in range(0 if IS_CONTROL else WRITER_COUNT)]
        build = executor.submit(node.query, "CREATE INDEX k ON d.t (k)")
        finished, _ = wait([build], MAXIMUM_RATIO * idle_duration)
        stop.set()
        for future in [build, *writers]:
            future.result()
    expect(finished, f"the build took {idle_duration:.2f} s without writers, and over {MAXIMUM_RATIO} times that beside them")


run_scenario(scenario)
