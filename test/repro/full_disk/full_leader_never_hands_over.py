"""Writes continue when leadership moves toward a node whose disk is full."""
import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time

import pymysql

from harness import IS_CONTROL, Cluster, cleanup, expect, run_scenario


def keep_full(directory, is_done: threading.Event) -> None:
    with open(directory / "other-program.log", "ab", buffering=0) as file:
        while not is_done.is_set():
            with contextlib.suppress(OSError):
                size = shutil.disk_usage(directory).free - (30 << 20 if IS_CONTROL else 0)
                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
            time.sleep(0.002)


def scenario() -> None:
    cluster = Cluster(start=False)
    full, healthy = cluster.nodes[:2]
    full.data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m,mode=700", "tmpfs", full.data_directory], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", full.data_directory])
    cluster.start()
    cluster.run("member", "transfer-leader", healthy.address)
    (full.data_directory / "other-program.data").write_bytes(bytes(180 << 20))
    healthy.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY)", "INSERT INTO d.t VALUES ()")

    is_done = threading.Event()
    cleanup.callback(is_done.set)
    threading.Thread(target=keep_full, args=(full.data_directory, is_done), daemon=True).start()
    time.sleep(5)

    log_size = full.log_path.stat().st_size
    for _ in range(4):
        leader = cluster.get_leader()
        leader.kill(signal.SIGTERM)
        leader.start()
        time.sleep(2)
        if "is_self=true" in full.log_path.read_text()[log_size:]:
            print("a restart of the leader has moved the leadership to the full node")
            break
    else:
        cluster.run("member", "transfer-leader", full.address, check=False)

    failure, deadline = None, time.monotonic() + 30
    while time.monotonic() < deadline:
        try:
            healthy.query("INSERT INTO d.t VALUES ()")
            return
        except pymysql.MySQLError as error:
            failure = error
            time.sleep(0.5)
    expect(False, f"two of three disks have ample space, and no insert has worked for 30 s: {failure}")


run_scenario(scenario)
