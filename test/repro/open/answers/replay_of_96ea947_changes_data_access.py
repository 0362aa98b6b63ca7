"""A replay of the binlog of 96ea947 declares a function READS SQL DATA, which that release has added for MySQL replicas.

BACKUP-4. Control: the function is declared NO SQL, so the binlog adds nothing.
"""
import subprocess

from fixtures import open_backup
from harness import IS_CONTROL, TRANSLOAD, Server, expect, run_scenario, wait_until

QUERY = "SELECT SQL_DATA_ACCESS FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA = 'd'"


def check_scenario() -> None:
    cluster, backup_path = open_backup("function-data-access", "96ea947", ["CREATE DATABASE d"],
                                       [f"CREATE FUNCTION d.get_one() RETURNS INT {'NO SQL' if IS_CONTROL else ''} RETURN 1"])
    node, restored = cluster.nodes[0], Server("restored", "root")
    flags = [f"--data-dir={restored.data_directory}", f"--listen={restored.address}", "--memory=512MiB"]
    subprocess.run([TRANSLOAD, "restore", *flags, "--input", backup_path, "--replay-from", node.url], capture_output=True, check=True)
    restored.command = [TRANSLOAD, "node", *flags]
    restored.start()
    expected, actual = (wait_until(lambda: server.query(QUERY), "the function") for server in (node, restored))
    expect(actual == expected, f"SQL_DATA_ACCESS: expected {expected}, actual {actual}")


run_scenario(check_scenario)
