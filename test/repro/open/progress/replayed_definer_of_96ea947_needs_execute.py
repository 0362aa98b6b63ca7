"""A definer that release 96ea947 has created runs its routine with CREATE ROUTINE alone, also after an upgrade. After a replay, the call gets error 1370.

BACKUP-4. Control: the account and the routine precede the backup.
"""
import subprocess

import pymysql

from fixtures import open_backup
from harness import IS_CONTROL, PASSWORD, TRANSLOAD, Cluster, Violation, run_scenario

STATEMENTS = [f"CREATE USER deployer IDENTIFIED BY '{PASSWORD}'", "GRANT CREATE ROUTINE ON d.* TO deployer", "CREATE DEFINER = deployer PROCEDURE d.p() SELECT 1"]


def check_scenario() -> None:
    cluster, backup_path = open_backup("replayed-definer", "96ea947", ["CREATE DATABASE d", *(STATEMENTS if IS_CONTROL else [])],
                                       [*([] if IS_CONTROL else STATEMENTS), "CALL d.p()"])
    node, restored = cluster.nodes[0], Cluster(1, start=False)
    node.query("CALL d.p()")
    subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup_path, "--replay-from", node.url], check=True, capture_output=True)
    restored.start()
    try:
        restored.nodes[0].query("CALL d.p()")
    except pymysql.MySQLError as error:
        if error.args[0] != 1370:
            raise
        raise Violation(f"the CALL on the restored node got {error}") from error


run_scenario(check_scenario)
