"""A node with a shortened segment of its Raft log repairs itself."""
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
