"""CORE-9, CLIENT-4: on a full disk an update rolls back with 1114, and everything resumes unaided once there is space.

Trigger: another program keeps the leader's disk full for three seconds, in which a large UPDATE begins to spill.
Control: that program leaves 30 MiB free, so that the spill can begin.
Expected: the UPDATE fails with 1114 or completes, and its rows can be written once the space is back.
Actual: it never ends, even after the space is back. KILL does not end it, and its row locks stay until the leader changes.
Cause (proven by a goroutine dump): Pebble calls Fatalf if it cannot write a manifest. internal/store/storage/options.go:148
then blocks forever, and relies on OnFailure to end the process, but a scratch database has an empty OnFailure
(internal/store/storage/scratch.go:30). Spilled locks and the stream's large transactions use the same kind of database.
"""
import contextlib
import os
import shutil
import subprocess
import threading
import time

import pymysql

from harness import IS_CONTROL, Cluster, cleanup, expect, query, run_scenario, wait_until


def fill_disk(directory, duration: float) -> None:
    path, deadline = directory / "other-program.log", time.monotonic() + duration
    with open(path, "ab", buffering=0) as file:
        while time.monotonic() < deadline:
            with contextlib.suppress(OSError):
                size = shutil.disk_usage(directory).free - (30 << 20 if IS_CONTROL else 0)
                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
            time.sleep(0.002)
    path.unlink()


def scenario() -> None:
    cluster = Cluster(1, flags=["--memory=512MiB"], start=False)
    node = cluster.nodes[0]
    node.data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m,mode=700", "tmpfs", node.data_directory], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", node.data_directory])
    cluster.start()
    node.query("CREATE DATABASE d", "CREATE TABLE d.other (id INT AUTO_INCREMENT PRIMARY KEY)",
               "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, n INT, payload TEXT)",
               *["INSERT INTO d.t (n, payload) VALUES " + ",".join(["(0, REPEAT('x', 1000))"] * 1000)] * 10)

    writer, outcomes = node.connect(), []

    def update_all_rows() -> None:
        try:
            outcomes.append(query(writer, "UPDATE d.t SET n = n + 1"))
        except pymysql.MySQLError as error:
            outcomes.append(error)

    timer = threading.Timer(1.5, update_all_rows)
    timer.start()
    fill_disk(node.data_directory, 3)
    wait_until(lambda: node.query("INSERT INTO d.other VALUES ()", "SELECT 1"), "writes to resume")
    timer.join(15)
    outcome = outcomes[0] if outcomes else "no answer 15 s after the space was back"
    print("the UPDATE:", outcome)

    node.query(f"KILL {writer.thread_id()}")
    try:
        node.query("SET innodb_lock_wait_timeout = 5", "UPDATE d.t SET n = 7 WHERE id = 1")
    except pymysql.MySQLError as error:
        expect(False, f"the UPDATE got {outcome}; after its KILL, a write of one row gets {error}")
    expect(not isinstance(outcome, str), f"the UPDATE got {outcome}")


run_scenario(scenario)
