"""CORE-10: one full disk does not stop a cluster in which a quorum has four times its margin; that node only falls behind.

Trigger: one follower's disk stays full while the others write more than the log retention. Control: that follower is also killed.
Expected: writes continue at about their earlier rate, as in the control.
Actual: the follower needs a snapshot, cannot store one, and pins the log of the healthy nodes without any progress. Their logs grow
to half of their free space, and the leader throttles all writes toward 64 KiB/s while it has gigabytes free. The pin ends only
after a further quarter of its budget was written at that rate.
Cause (proven): internal/consensus/report.go:33-36 pins as soon as a snapshot is required, and internal/consensus/retention.go:111-123
honors the pin for as long as reports arrive, whatever the member's disk level or progress.
"""
import contextlib
import os
import shutil
import subprocess
import threading
import time

from harness import IS_CONTROL, Cluster, cleanup, expect, query, run_scenario

WINDOW_SECONDS = 5
LOG_MB_PER_UPDATE = 2


def keep_full(directory, is_done: threading.Event) -> None:
    with open(directory / "other-program.log", "ab", buffering=0) as file:
        while not is_done.wait(0.01):
            with contextlib.suppress(OSError):
                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, shutil.disk_usage(directory).free)


def scenario() -> None:
    cluster = Cluster(flags=["--log-retention=64MiB", "--retention=1s"], start=False)
    full, leader = cluster.nodes[:2]
    for node, size in (full, "300m"), (leader, "6000m"):
        node.data_directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", node.data_directory], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", node.data_directory])
    cluster.start()
    cluster.run("member", "transfer-leader", leader.address)
    connection = leader.connect()
    query(connection, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, payload MEDIUMBLOB)", "INSERT INTO d.t VALUES (1, '')")
    is_done = threading.Event()
    cleanup.callback(is_done.set)
    threading.Thread(target=keep_full, args=(full.data_directory, is_done), daemon=True).start()
    if IS_CONTROL:
        full.kill()

    written_mb, best_rate = 0, 0.0
    while written_mb < 4000:
        start_time, start_mb = time.monotonic(), written_mb
        while time.monotonic() < start_time + WINDOW_SECONDS:
            query(connection, "UPDATE d.t SET payload = REPEAT(RANDOM_BYTES(1000), 1000)")
            written_mb += LOG_MB_PER_UPDATE
        rate = (written_mb - start_mb) / (time.monotonic() - start_time)
        best_rate, reporter = max(best_rate, rate), cluster.get_status()["reporter"]
        summary = (f"{rate:.1f} MB/s with {reporter['log_bytes'] >> 20} MiB of log, and {reporter['disk_free_bytes'] >> 20} MiB free, "
                   f"{reporter['disk_free_bytes'] / reporter['disk_required_bytes']:.1f} times the margin")
        print(summary, flush=True)
        expect(rate > min(2, best_rate / 30), f"writes fell from {best_rate:.0f} MB/s to {summary}")


run_scenario(scenario)
