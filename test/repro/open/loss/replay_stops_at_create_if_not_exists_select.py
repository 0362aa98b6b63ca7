"""BACKUP-4: a replay restores rows and DDL up to its target.

Trigger: after the backup, a client runs CREATE TABLE IF NOT EXISTS t SELECT ... for a table that exists, which changes nothing.
Control: that statement is left out.
Expected: `restore --replay-from` succeeds and has the row that was written afterward.
Actual: it fails with "it cannot be replayed ... it was logged without its rows". No flag skips the transaction, so no
point after it can be recovered from that backup.
Cause (proven): internal/sql/ddl/table.go:27 returns before line 46 replaces BinlogSQL, so the binlog gets the text with its
SELECT, which internal/migration/stream/statement.go:55 takes for a write in statement format.
"""
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario


def restore_with_replay(original: Cluster, backup: str, *flags: str) -> tuple[subprocess.CompletedProcess, Cluster]:
    restored = Cluster(1, start=False)
    command = [TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", original.nodes[0].url, *flags]
    return subprocess.run(command, capture_output=True, text=True, timeout=60), restored


def scenario() -> None:
    original, backup = Cluster(1), str(DIRECTORY / "backup")
    node = original.nodes[0]
    create_archive = "CREATE TABLE IF NOT EXISTS d.archive SELECT * FROM d.orders"
    node.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)", create_archive)
    original.run("backup", "--output", backup)
    if not IS_CONTROL:
        node.query(create_archive)
    node.query("INSERT INTO d.orders VALUES (1)")
    result, restored = restore_with_replay(original, backup)
    expect(result.returncode == 0, f"the replay failed: {result.stderr.splitlines()[-1:]}")
    restored.start()
    rows = restored.nodes[0].query("SELECT * FROM d.orders")
    expect(rows == [(1,)], f"expected one row, got {rows}")


run_scenario(scenario)
