"""A transaction that spills while the disk is full ends, and releases its locks."""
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
