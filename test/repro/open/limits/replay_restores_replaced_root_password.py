"""K59: A restore with --replay-from accepts the password that `root` had in the backup, although it was replaced before the replay's end.

Control: the password of another account is replaced.
"""
import subprocess

import pymysql

from harness import DIRECTORY, IS_CONTROL, PASSWORD, TRANSLOAD, Cluster, Server, Violation, run_scenario, wait_until

USER = "app" if IS_CONTROL else "root"


def check_scenario() -> None:
    cluster, restored = Cluster(1), Server("restored", "root")
    node = cluster.nodes[0]
    node.query(f"CREATE USER app IDENTIFIED BY '{PASSWORD}', reader IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON *.* TO reader")
    cluster.run("backup", "--output", str(DIRECTORY / "backup"))
    node.query(f"ALTER USER {USER} IDENTIFIED BY 'another-password'", "CREATE DATABASE later")
    flags = [f"--data-dir={restored.data_directory}", f"--listen={restored.address}", "--memory=512MiB"]
    subprocess.run([TRANSLOAD, "restore", *flags, "--input", DIRECTORY / "backup", "--replay-from", node.url.replace("root:", "reader:")], capture_output=True, check=True)
    restored.command = [TRANSLOAD, "node", *flags]
    restored.start()
    wait_until(lambda: restored.query("SHOW DATABASES LIKE 'later'", user="reader"), "the restored node")
    try:
        restored.query("SELECT 1", user=USER)
    except pymysql.OperationalError:
        return
    raise Violation(f"the restored node accepts the replaced password of {USER}")


run_scenario(check_scenario)
