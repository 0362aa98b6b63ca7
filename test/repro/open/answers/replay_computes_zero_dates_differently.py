"""BACKUP-4: a replay restores the rows that the cluster had.

Trigger: a table has a zero date, and a session with the default sql_mode adds a stored column DATE(created).
Control: the row has an ordinary date.
Expected: equal rows.
Actual: the original has NULL, and the restored cluster '0000-00-00'. If the row is updated after the ALTER, the replay fails
instead, because the before image differs.
Cause (proven by the control): internal/sql/schemachange/replica_session.go:40 omits NO_ZERO_DATE and NO_ZERO_IN_DATE from the
logged sql_mode as modes "that only add errors", but they also change the value of an expression.
"""
import contextlib
import subprocess

import pymysql

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario


def restore_with_replay(original: Cluster, backup: str, *flags: str) -> tuple[subprocess.CompletedProcess, Cluster]:
    restored = Cluster(1, start=False)
    command = [TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", original.nodes[0].url, *flags]
    return subprocess.run(command, capture_output=True, text=True, timeout=60), restored


def scenario() -> None:
    original, backup = Cluster(1), str(DIRECTORY / "backup")
    node, created = original.nodes[0], "2020-01-01" if IS_CONTROL else "0000-00-00"
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, created DATETIME)", "SET sql_mode = ''", f"INSERT INTO d.t VALUES (1, '{created}')")
    original.run("backup", "--output", backup)
    failures = []
    for statement in "ALTER TABLE d.t ADD day DATE AS (DATE(created)) STORED", "DELETE FROM d.t":
        with contextlib.suppress(pymysql.MySQLError):
            node.query(statement)
        result, restored = restore_with_replay(original, backup)
        if result.returncode:
            failures.append(f"after {statement}, the replay failed: {result.stderr.splitlines()[-1]}")
            continue
        restored.start()
        expected, actual = (server.query("SELECT * FROM d.t") for server in (node, restored.nodes[0]))
        if actual != expected:
            failures.append(f"after {statement}, the original has {expected}, and the restored cluster {actual}")
    expect(not failures, "\n".join(failures))


run_scenario(scenario)
