"""A replay fails on a generated TIMESTAMP that release 637b8e9 has created as nullable under explicit_defaults_for_timestamp = OFF.

BACKUP-4. Control: the table precedes the backup.
"""
import os
import signal
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario

STATEMENTS = ["SET explicit_defaults_for_timestamp = OFF", "CREATE TABLE d.t (d DATETIME, at TIMESTAMP AS (d))"]


def check_scenario() -> None:
    cluster = Cluster(1, binary=os.environ["TRANSLOAD_637B8E9"])
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", *(STATEMENTS if IS_CONTROL else []))
    cluster.run("backup", "--output", str(DIRECTORY / "backup"))
    node.query(*([] if IS_CONTROL else STATEMENTS), "INSERT INTO d.t (d) VALUES (NULL)")
    node.kill(signal.SIGTERM)
    node.command[0] = TRANSLOAD
    cluster.start()
    result = subprocess.run([TRANSLOAD, "restore", "--data-dir", DIRECTORY / "restored", "--input", DIRECTORY / "backup", "--replay-from", node.url],
                            capture_output=True, text=True, timeout=60)
    expect(result.returncode == 0, result.stderr[-300:])


run_scenario(check_scenario)
