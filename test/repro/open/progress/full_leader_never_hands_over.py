"""CORE-10: one full disk does not stop a cluster in which a quorum has four times its margin.

Trigger: another program keeps one follower's disk full. Leadership later moves to that node, here through restarts of the
leader. Control: the disk is nearly full, so that a flush still fits.
Expected: the node hands its leadership over, and inserts work again within seconds.
Actual: it leads for as long as its disk is full, and every write on every node gets 1114. `status` says "No leader".
Cause (proven): internal/node/disk_space.go:117 calls transferToAmpleVoter and ReclaimSpace on one goroutine. ReclaimSpace
begins with a flush (internal/store/storage/reclaim.go:47) that waits for free space without a limit, so the handover is never
tried again. Neither the election nor chooseSuccessor (internal/consensus/tick.go:222) considers the disk level.
"""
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
