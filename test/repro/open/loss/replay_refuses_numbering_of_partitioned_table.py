"""BACKUP-4: a replay restores the DDL that the cluster accepted.

Trigger: after the backup, a client adds an AUTO_INCREMENT column to a partitioned table with rows (or to one declared MyISAM).
Control: the table is not partitioned.
Expected: `restore --replay-from` succeeds with the original rows.
Actual: it fails with error 1235, "numbering the rows ... in the physical order of the source". No later point can be recovered.
Cause (proven): internal/sql/ddl/numbering.go:64 applies a refusal meant for a MySQL source to the cluster's own binlog.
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
    partitioning = "" if IS_CONTROL else "PARTITION BY HASH (code) PARTITIONS 2"
    node.query("CREATE DATABASE d", f"CREATE TABLE d.t (code INT PRIMARY KEY) {partitioning}", "INSERT INTO d.t VALUES (10), (11)")
    original.run("backup", "--output", backup)
    node.query("ALTER TABLE d.t ADD id INT AUTO_INCREMENT, ADD KEY (id)", "INSERT INTO d.t (code) VALUES (12)")
    result, restored = restore_with_replay(original, backup)
    expect(result.returncode == 0, f"the replay failed: {result.stderr.splitlines()[-1:]}")
    restored.start()
    expected, actual = (server.query("SELECT * FROM d.t ORDER BY code") for server in (node, restored.nodes[0]))
    expect(actual == expected, f"the original has {expected}, and the restored cluster {actual}")


run_scenario(scenario)
