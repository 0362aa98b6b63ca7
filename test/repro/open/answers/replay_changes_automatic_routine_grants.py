"""BACKUP-4: a replay restores accounts.

Harm: answers
Regression: yes
Trigger: after a backup, an account activates a role with SET ROLE and creates a procedure. The role is revoked. The backup is restored with a replay.
Expected: the same grants as on the original, where the account has none.
Actual: the restored account has EXECUTE and ALTER ROUTINE on the procedure.
Control: the role is a default role.
Cause: 5f7c150 and 31dfb73 decide the automatic grant from the session's roles, but do not log the result; executeDDL in stream/statement.go
decides again from the default roles. The old source gets the same extra grant, and SET ROLE NONE loses a grant on both.
"""

import subprocess

from harness import DIRECTORY, IS_CONTROL, PASSWORD, TRANSLOAD, Cluster, expect, run_scenario


def scenario() -> None:
    cluster, restored, backup = Cluster(1), Cluster(1, start=False), str(DIRECTORY / "backup")
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "CREATE ROLE r", "GRANT ALL ON d.* TO r", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT r TO app",
               f"SET DEFAULT ROLE {'r' if IS_CONTROL else 'NONE'} TO app")
    cluster.run("backup", "--output", backup)
    node.query("SET ROLE r", "CREATE PROCEDURE d.p() DO 1", user="app")
    node.query("REVOKE r FROM app")
    subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", node.url], check=True, capture_output=True)
    restored.start()
    expected, actual = (server.query("SHOW GRANTS FOR app") for server in (node, restored.nodes[0]))
    expect(actual == expected, f"the restored account has {actual} instead of {expected}")


run_scenario(scenario)
