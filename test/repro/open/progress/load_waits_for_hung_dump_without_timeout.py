"""A load waits for as long as a read of its dump file does not return (K88). A FIFO without data stands for a hung file system.

The script observes the wait for 8 s. Control: the file is regular and empty, so the migration fails at once.
"""
# Depends on timing.
import os
import subprocess

from harness import DIRECTORY, IS_CONTROL, Cluster, MySQL, Violation, run_scenario


def check_scenario() -> None:
    source, cluster, dump_path = MySQL(), Cluster(1), DIRECTORY / "dump.sql"
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    if IS_CONTROL:
        dump_path.touch()
    else:
        os.mkfifo(dump_path)
        os.open(dump_path, os.O_RDWR)  # With an open writer, the node's open returns and its read blocks.
    try:
        if cluster.run("migrate", "start", "--source", source.url, "--dump", str(dump_path), check=False, timeout=8).returncode == 0:
            cluster.run("migrate", "wait", check=False, timeout=8)
    except subprocess.TimeoutExpired as error:
        raise Violation(f"migrate {error.cmd[2]} has neither ended nor failed in 8 s") from error


run_scenario(check_scenario)
