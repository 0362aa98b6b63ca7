"""BACKUP-4, SEC-3: a replay records password history under the global policy."""
import subprocess

import pymysql

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario


def restore_with_replay(original: Cluster, backup: str, *flags: str) -> tuple[subprocess.CompletedProcess, Cluster]:
    restored = Cluster(1, start=False)
    command = [TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", original.nodes[0].url, *flags]
    return subprocess.run(command, capture_output=True, text=True, timeout=60), restored


def scenario() -> None:
    original, backup = Cluster(1), str(DIRECTORY / "backup")
    node = original.nodes[0]
    node.query("SET GLOBAL password_history = 3", f"CREATE USER app IDENTIFIED BY 'leaked' {'PASSWORD HISTORY 3' if IS_CONTROL else ''}")
    original.run("backup", "--output", backup)
    node.query("ALTER USER app IDENTIFIED BY 'second'", "ALTER USER app IDENTIFIED BY 'third'")
    result, restored = restore_with_replay(original, backup)
    expect(result.returncode == 0, f"the replay failed: {result.stderr}")
    restored.start()
    for name, server in ("original", node), ("restored", restored.nodes[0]):
        try:
            server.query("ALTER USER app IDENTIFIED BY 'second'")
        except pymysql.MySQLError as error:
            expect(error.args[0] == 3638, f"unexpected error {error}")
        else:
            expect(False, f"the {name} cluster accepts the previous password")


run_scenario(scenario)
