"""A replay fails on a generated TIMESTAMP that release 637b8e9 has created as nullable under explicit_defaults_for_timestamp = OFF.

BACKUP-4. Control: the table precedes the backup.
"""
import subprocess

from fixtures import open_backup
from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, expect, run_scenario

STATEMENTS = ["SET explicit_defaults_for_timestamp = OFF", "CREATE TABLE d.t (d DATETIME, at TIMESTAMP AS (d))"]


def check_scenario() -> None:
    cluster, backup_path = open_backup("generated-timestamp", "637b8e9", ["CREATE DATABASE d", *(STATEMENTS if IS_CONTROL else [])],
                                       [*([] if IS_CONTROL else STATEMENTS), "INSERT INTO d.t (d) VALUES (NULL)"])
    node = cluster.nodes[0]
    result = subprocess.run([TRANSLOAD, "restore", "--data-dir", DIRECTORY / "restored", "--input", backup_path, "--replay-from", node.url],
                            capture_output=True, text=True, timeout=60)
    expect(result.returncode == 0, result.stderr[-300:])


run_scenario(check_scenario)
