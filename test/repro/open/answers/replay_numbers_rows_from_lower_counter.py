"""BACKUP-4: a replay restores the rows that the cluster had.

Trigger: a rolled-back insert uses up an AUTO_INCREMENT value. Then one ALTER replaces the INT id with a new BIGINT id.
Control: there is no rolled-back insert.
Expected: the restored rows have the original ids, or the replay is refused.
Actual: the restore succeeds, and every id is shifted, so that one names another row.
Cause (proven by the control): internal/sql/ddl/numbering.go:38 starts at the table's counter, which the statement's binlog event
lacks, and internal/migration/stream/replay.go:121 rebuilds that counter from committed rows only.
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
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(10))", "INSERT INTO d.t (name) VALUES ('alice'), ('bob')")
    original.run("backup", "--output", backup)
    if not IS_CONTROL:
        node.query("BEGIN", "INSERT INTO d.t (name) VALUES ('carol')", "ROLLBACK")
    node.query("ALTER TABLE d.t MODIFY id INT NOT NULL, ADD new_id BIGINT AUTO_INCREMENT UNIQUE")
    result, restored = restore_with_replay(original, backup)
    if result.returncode and not IS_CONTROL:
        return
    restored.start()
    expected, actual = (server.query("TABLE d.t") for server in (node, restored.nodes[0]))
    expect(actual == expected, f"the original has {expected}, and the restored cluster {actual}")


run_scenario(scenario)
