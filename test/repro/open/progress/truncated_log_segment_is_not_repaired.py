"""P9, CORE-8: a corrupt Raft log on one node is found and repaired without an operator.

Trigger: a follower crashes, and one full segment of its log loses its second half, as after a file system repair.
Control: the same bytes are overwritten with zeros, and the file keeps its length.
Expected: the node moves the log to its quarantine and rejoins, as it does in the control.
Actual: it exits with "read the Raft log segment ...: EOF" at this and every later start. If it has already flushed those
entries it starts, but each scrub only logs "scrub failed", transload_data_corrupt stays 0, and the bulk files and the
binlog are never scrubbed. A segment that disappears while the node runs has that result too.
Cause (proven): internal/consensus/logstore/read.go:192 and :198 do not wrap a missing file or a short read in ErrCorrupt,
so neither internal/node/repair.go:104 nor internal/node/scrub.go:82 starts a repair. logstore/summary.go:72 accepts the
stored summary without comparing its EndOffset with the file's size.
"""
import os
import time

import pymysql

from harness import IS_CONTROL, Cluster, expect, run_scenario

ROW_COUNT = 5000


def scenario() -> None:
    cluster = Cluster()
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, payload BLOB)")
    for _ in range(ROW_COUNT // 100):
        leader.query("INSERT INTO d.t (payload) VALUES " + ",".join(["(RANDOM_BYTES(1000))"] * 100))
    follower.query("SELECT COUNT(*) FROM d.t")
    follower.kill()

    segment = min((follower.data_directory / "raft/log").glob("*.summary")).with_suffix(".log")
    size = segment.stat().st_size
    os.truncate(segment, size // 2)
    if IS_CONTROL:
        os.truncate(segment, size)

    rows, start_count, deadline = None, 0, time.monotonic() + 30
    while rows is None and time.monotonic() < deadline:
        if not follower.is_running():
            follower.start()
            start_count += 1
        time.sleep(2)
        try:
            rows = follower.query("SELECT COUNT(*) FROM d.t")
        except pymysql.MySQLError:
            pass
    last_line = follower.log_path.read_text().splitlines()[-1]
    expect(rows == [(ROW_COUNT,)], f"the node answers {rows} after {start_count} starts: {last_line}")


run_scenario(scenario)
