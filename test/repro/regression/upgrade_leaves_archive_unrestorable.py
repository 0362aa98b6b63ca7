"""After an upgrade from 96ea947, `archive status` promises a time that this release cannot restore.

The last backup precedes the rewrite of keys with U+FFFF. That rewrite is not in the binlog and starts no backup, and a replay does not repeat it.
A later UPDATE of such a row then finds no row in the replay.

ARCH-1, UPG-2.
Control: the key has another character.
"""
import os
import signal
import subprocess
import time
from pathlib import Path

from fixtures import load_data, unpack_node
from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until

KEY = "a\ufffd" if IS_CONTROL else "a\uffff"
# The fixture stores this absolute path, which is in the working directory of the node.
LOCATION = "/proc/self/cwd/archive"


def enable_archive(cluster: Cluster, directory: Path) -> None:
    cluster.nodes[0].query("CREATE DATABASE d", "CREATE TABLE d.t (name VARCHAR(9) PRIMARY KEY, n INT) COLLATE utf8mb4_unicode_ci", f"INSERT INTO d.t VALUES ('{KEY}', 1)")
    cluster.run("archive", "enable", "--to", LOCATION, "--ship-interval=200ms", "--backup-interval=876000h", "--archive-retention=876000h")
    cluster.wait_until_archived()
    cluster.nodes[0].kill(signal.SIGTERM)
    (DIRECTORY / "archive").rename(directory / "archive")


def check_scenario() -> None:
    os.chdir(DIRECTORY)
    directory = unpack_node("enabled-archive", "96ea947", enable_archive)
    (directory / "archive").rename(DIRECTORY / "archive")
    cluster = load_data(directory / "data")
    node = cluster.nodes[0]
    wait_until(lambda: node.query(f"SELECT n FROM d.t WHERE name = '{KEY}'"), "the rewrite of the keys")
    time.sleep(3)
    node.query("UPDATE d.t SET n = 2")
    cluster.wait_until_archived()
    result = subprocess.run([TRANSLOAD, "restore", f"--data-dir={DIRECTORY}/restored", f"--witness-dir={WITNESS_DIRECTORY}/restored", "--input", DIRECTORY / "archive"],
                            capture_output=True, text=True, timeout=60)
    expect(result.returncode == 0, f"the restore failed: {result.stderr[-300:]}")


run_scenario(check_scenario)
