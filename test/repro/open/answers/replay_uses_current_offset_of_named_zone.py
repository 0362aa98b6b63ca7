"""BACKUP-4: a replay restores the rows that the cluster had.

Trigger: a session in Europe/Berlin adds a TIMESTAMP column with DEFAULT (datetime_column). Control: its zone is +01:00.
Expected: equal rows, or a refusal of the replay.
Actual: the restore succeeds, and the rows from the other half of the year are off by an hour.
Cause (proven by the control): usesTimeZone (internal/sql/ddl/session_settings.go:37) looks only at the text of an expression, not at
the type that receives it, so the binlog gets today's offset instead of the zone's name.
"""
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario


def restore_with_replay(original: Cluster, backup: str, *flags: str) -> tuple[subprocess.CompletedProcess, Cluster]:
    restored = Cluster(1, start=False)
    command = [TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", original.nodes[0].url, *flags]
    return subprocess.run(command, capture_output=True, text=True, timeout=60), restored


def scenario() -> None:
    original, backup = Cluster(1), str(DIRECTORY / "backup")
    node, zone = original.nodes[0], "+01:00" if IS_CONTROL else "Europe/Berlin"
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (local_time DATETIME PRIMARY KEY)", "INSERT INTO d.t VALUES ('2020-01-01 12:00'), ('2020-07-01 12:00')")
    original.run("backup", "--output", backup)
    node.query(f"SET time_zone = '{zone}'", "ALTER TABLE d.t ADD instant TIMESTAMP DEFAULT (local_time)")
    result, restored = restore_with_replay(original, backup)
    if result.returncode and not IS_CONTROL:
        return
    restored.start()
    expected, actual = (server.query("TABLE d.t") for server in (node, restored.nodes[0]))
    expect(actual == expected, f"the original has {expected}, and the restored cluster {actual}")


run_scenario(scenario)
