"""BACKUP-4: a replay adds no routine grant that automatic_sp_privileges=OFF prevented.

Control: the variable stays ON.
"""

import subprocess

from harness import DIRECTORY, IS_CONTROL, PASSWORD, TRANSLOAD, Cluster, expect, run_scenario


def scenario() -> None:
    cluster, restored, backup = Cluster(1), Cluster(1, start=False), str(DIRECTORY / "backup")
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT CREATE ROUTINE ON d.* TO app")
    cluster.run("backup", "--output", backup)
    if not IS_CONTROL:
        node.query("SET GLOBAL automatic_sp_privileges = OFF")
    node.query("CREATE PROCEDURE d.p() DO 1", user="app")
    subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", node.url], check=True, capture_output=True)
    restored.start()
    expected, actual = (server.query("SHOW GRANTS FOR app") for server in (node, restored.nodes[0]))
    expect(actual == expected, f"the restored account has {actual} instead of {expected}")


run_scenario(scenario)
