"""A definer that release 96ea947 has created runs its routine with CREATE ROUTINE alone, also after an upgrade. After a replay, the call gets error 1370.

BACKUP-4. Control: the account and the routine precede the backup.
"""
import os
import signal
import subprocess

import pymysql

from harness import DIRECTORY, IS_CONTROL, PASSWORD, TRANSLOAD, Cluster, Violation, run_scenario

STATEMENTS = [f"CREATE USER deployer IDENTIFIED BY '{PASSWORD}'", "GRANT CREATE ROUTINE ON d.* TO deployer", "CREATE DEFINER = deployer PROCEDURE d.p() SELECT 1"]


def check_scenario() -> None:
    cluster, restored = Cluster(1, binary=os.environ["TRANSLOAD_96EA947"]), Cluster(1, start=False)
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", *(STATEMENTS if IS_CONTROL else []))
    cluster.run("backup", "--output", str(DIRECTORY / "backup"))
    node.query(*([] if IS_CONTROL else STATEMENTS), "CALL d.p()")
    node.kill(signal.SIGTERM)
    cluster.binary = node.command[0] = TRANSLOAD
    cluster.start()
    node.query("CALL d.p()")
    subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", DIRECTORY / "backup", "--replay-from", node.url], check=True, capture_output=True)
    restored.start()
    try:
        restored.nodes[0].query("CALL d.p()")
    except pymysql.MySQLError as error:
        if error.args[0] != 1370:
            raise
        raise Violation(f"the CALL on the restored node got {error}") from error


run_scenario(check_scenario)
