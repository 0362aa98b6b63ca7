"""BACKUP-6: a cluster restored from a backup with the proxy enabled sends no statement to the source, even before its first leader."""
import subprocess

import pymysql

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, original, backup = MySQL(), Cluster(1), str(DIRECTORY / "backup")
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    original.follow(source)
    if not IS_CONTROL:
        original.run("migrate", "proxy", "--enable")
    original.run("backup", "--output", backup)
    restored = Cluster(1, start=False).nodes[0]
    subprocess.run([TRANSLOAD, "restore", *restored.command[2:], "--input", backup], check=True, timeout=60)
    restored.start()

    def try_delete() -> bool:
        """Returns whether the node answered."""
        try:
            restored.query("DELETE FROM d.t", user="admin")
        except pymysql.MySQLError as error:
            return error.args[0] == 1290
        return True

    wait_until(try_delete, "the restored node")
    expect(source.query("SELECT * FROM d.t"), "a DELETE on the restored cluster emptied the table of the original cluster's source")


run_scenario(scenario)
