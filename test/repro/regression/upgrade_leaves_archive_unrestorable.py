"""After a rolling upgrade from 96ea947, `archive status` promises a time that this release cannot restore.

The last backup precedes the rewrite of keys with U+FFFF. That rewrite is not in the binlog and starts no backup, and a replay does not repeat it.
A later UPDATE of such a row then finds no row in the replay.

ARCH-1, UPG-2.
Control: the key has another character.
"""
import os
import re
import signal
import subprocess
import time

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until

KEY = "a\ufffd" if IS_CONTROL else "a\uffff"
EARLIER_BINARY = os.environ["TRANSLOAD_96EA947"]


def wait_until_archived(cluster: Cluster) -> None:
    start_time = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 1))
    wait_until(lambda: any(value > start_time for value in re.findall(r"Restores to:\s+(\d\S+)", cluster.run("archive", "status", check=False).stdout)), "the archive")


def check_scenario() -> None:
    cluster, location = Cluster(3, binary=EARLIER_BINARY), str(DIRECTORY / "archive")
    leader, followers = cluster.get_leader(), cluster.get_followers()
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (name VARCHAR(9) PRIMARY KEY, n INT) COLLATE utf8mb4_unicode_ci", f"INSERT INTO d.t VALUES ('{KEY}', 1)")
    cluster.run("archive", "enable", "--to", location, "--ship-interval=200ms")
    wait_until_archived(cluster)
    for node in followers[0], leader, followers[1]:
        node.kill(signal.SIGTERM)
        node.command[0] = TRANSLOAD
        cluster.start()
        if node is leader:
            cluster.run("member", "transfer-leader", leader.address)
            time.sleep(3)
    cluster.binary = TRANSLOAD
    wait_until(lambda: leader.query(f"SELECT n FROM d.t WHERE name = '{KEY}'"), "the rewrite of the keys")
    time.sleep(3)
    leader.query("UPDATE d.t SET n = 2")
    wait_until_archived(cluster)
    print(cluster.run("archive", "status").stdout)
    results = [subprocess.run([binary, "restore", f"--data-dir={DIRECTORY}/restored-{index}", f"--witness-dir={WITNESS_DIRECTORY}/restored-{index}", "--input", location],
                              capture_output=True, text=True, timeout=60) for index, binary in enumerate([TRANSLOAD, EARLIER_BINARY])]
    expect(results[0].returncode == 0, f"the restore failed: {results[0].stderr[-300:]}; with 96ea947: {results[1].returncode} {results[1].stderr[-300:]}")


run_scenario(check_scenario)
