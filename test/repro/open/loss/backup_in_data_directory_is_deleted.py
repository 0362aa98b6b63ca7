"""BACKUP-1: a backup that the command has confirmed can be restored.

Trigger: the backup is saved under DATA_DIR/backup, a directory that the node itself creates at its first backup,
and the node restarts. Control: it is saved under DATA_DIR/backups.
Expected: the command refuses that place, or the backup stays.
Actual: the node silently deletes every backup there when it starts.
Cause (proven): internal/node/node.go:139 removes the whole directory, not only the node's own checkpoints in it.
"""
import signal

from harness import IS_CONTROL, Cluster, expect, run_scenario


def scenario() -> None:
    cluster = Cluster(1)
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    output = node.data_directory / ("backups" if IS_CONTROL else "backup") / "monday"
    if cluster.run("backup", "--output", str(output), check=False).returncode:
        return
    assert (output / "manifest.json").exists()
    node.kill(signal.SIGTERM)
    cluster.start()
    expect((output / "manifest.json").exists(), "the confirmed backup is gone after a restart of the node")


run_scenario(scenario)
