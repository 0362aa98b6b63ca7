"""BACKUP-4: a replay restores the rows and definitions that the cluster had.

Trigger: a session sets its own default_week_format and div_precision_increment, and adds stored generated columns.
The global values never change, which is the only case that docs/operations.md excepts. Control: the session keeps the defaults.
Expected: equal rows, or a refusal of the DDL or of the replay.
Actual: the restore succeeds with other stored values (week 0 for 53) and another definition (WEEK(d, 0) for WEEK(d, 3)).
Cause (proven): the binlog omits both settings. internal/sql/ddl/plan.go:93 and session_settings.go:70 refuse such DDL only while an
old source follows, and internal/migration/stream/expression_settings.go:19 uses the global values.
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
    node = original.nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, day DATE)", "INSERT INTO d.t VALUES (1, '2021-01-01')")
    original.run("backup", "--output", backup)
    settings = [] if IS_CONTROL else ["SET default_week_format = 3, div_precision_increment = 10"]
    with contextlib.suppress(pymysql.NotSupportedError):
        node.query(*settings, "ALTER TABLE d.t ADD week INT AS (WEEK(day)) STORED, ADD share DECIMAL(20, 15) AS (id / 7) STORED")
    result, restored = restore_with_replay(original, backup)
    if result.returncode and not IS_CONTROL:
        return
    restored.start()
    expected, actual = (server.query("SELECT * FROM d.t") for server in (node, restored.nodes[0]))
    expect(actual == expected, f"the original has {expected}, and the restored cluster {actual}")


run_scenario(scenario)
