"""BACKUP-1: a backup under DATA_DIR/backup survives a restart of the node."""
import signal

from harness import IS_CONTROL, Cluster, expect, run_scenario


def scenario() -> None:
    cluster = Cluster(1)
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    output = node.data_directory / ("backups" if IS_CONTROL else "backup") / "monday"
    cluster.run("backup", "--output", str(output))
    assert (output / "manifest.json").exists()
    node.kill(signal.SIGTERM)
    cluster.start()
    expect((output / "manifest.json").exists(), "the confirmed backup is gone after a restart of the node")


run_scenario(scenario)
