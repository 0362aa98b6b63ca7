"""The old source has 60 MiB free, and one differing row in a table of about 110 MB. `migrate verify` makes the leader copy that table there.

CUT-19: the reverse stream must keep following, as it does without the copy. The source's data directory is on a tmpfs, so the script needs root.
Control: no row differs.
"""
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import DIRECTORY, FIRST_PORT, IS_CONTROL, Cluster, MySQL, cleanup, expect, query, run_scenario, wait_until

FREE_BYTES = 60 << 20


def check_scenario() -> None:
    mount_point = DIRECTORY / f"mysql-{FIRST_PORT}"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", mount_point], check=True)
    cleanup.callback(subprocess.run, ["umount", mount_point])
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, note TEXT)", "INSERT INTO t VALUES (0, REPEAT('x', 1500))",
                 *[f"INSERT INTO t SELECT id + {2**exponent}, note FROM t" for exponent in range(16)], "CREATE TABLE log (id SERIAL, body TEXT)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    if not IS_CONTROL:
        source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "ALTER SCHEMA d READ ONLY = 0", "UPDATE d.t SET note = 'new' WHERE id = 1",
                     "SET GLOBAL super_read_only = ON")
    usage = os.statvfs(mount_point)
    with open(mount_point / "other-data", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, usage.f_bavail * usage.f_frsize - FREE_BYTES)
    connection = cluster.nodes[0].connect()
    with ThreadPoolExecutor() as executor:
        verification = executor.submit(cluster.run, "migrate", "verify", check=False)
        while not verification.done():
            query(connection, "INSERT INTO d.log (body) VALUES (REPEAT('x', 2000))")
            time.sleep(0.003)
    expected = query(connection, "SELECT COUNT(*) FROM d.log")
    wait_until(lambda: source.query("SELECT COUNT(*) FROM d.log") == expected, "the reverse stream", 120)
    errors = [line for line in source.log_path.read_text().splitlines() if "Disk is full writing" in line and "relay" in line]
    expect(not errors, f"the receiver has paused: {errors[:1]}")


run_scenario(check_scenario)
