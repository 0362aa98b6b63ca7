"""A source transaction of 60 MB waits 6 s for a table lock, while the disk has 500 MiB free. It must be applied once the lock is released.

The data directory is on a tmpfs, so the script needs root.

CORE-9: a migration pauses only near a full disk, and resumes unaided.
Control: the lock is released before the transaction.
"""
import os
import subprocess
import time

from harness import DIRECTORY, IS_CONTROL, Cluster, MySQL, Violation, cleanup, query, run_scenario, wait_until

ROW_COUNT, FREE_BYTES, TIMEOUT = 60_000, 500 << 20, 120


def check_scenario() -> None:
    mount_point = DIRECTORY / "disk"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", mount_point], check=True)
    cleanup.callback(subprocess.run, ["umount", mount_point])
    source, cluster = MySQL(), Cluster(1, flags=["--memory=512MiB", f"--data-dir={mount_point / 'data'}"])
    node = cluster.nodes[0]

    def get_free_bytes() -> int:
        usage = os.statvfs(mount_point)
        return usage.f_bavail * usage.f_frsize

    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id SERIAL, payload BLOB)", "CREATE TABLE d.locked (id INT PRIMARY KEY)")
    cluster.follow(source)
    with open(mount_point / "other-data", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, get_free_bytes() - FREE_BYTES)
    holder = node.connect()
    query(holder, "LOCK TABLES d.locked READ", "UNLOCK TABLES" if IS_CONTROL else "DO 0")
    source.query("TRUNCATE d.locked", f"SET cte_max_recursion_depth = {ROW_COUNT}",
                 f"INSERT INTO d.t (payload) WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < {ROW_COUNT}) SELECT RANDOM_BYTES(1000) FROM s")
    time.sleep(6)
    holder.close()
    try:
        wait_until(lambda: node.query("SELECT COUNT(*) FROM d.t") == [(ROW_COUNT,)], "the rows", TIMEOUT)
    except TimeoutError:
        sizes = subprocess.run("du -sm *", shell=True, cwd=mount_point / "data", capture_output=True, text=True).stdout.split()
        failed_copy_count = node.log_path.read_text().count("could not be replicated")
        raise Violation(f"the stream is stalled {TIMEOUT} s after the lock's release; {get_free_bytes() >> 20} MiB are free; "
                        f"{failed_copy_count} failed copies; MiB in the data directory: {sizes}") from None


run_scenario(check_scenario)
