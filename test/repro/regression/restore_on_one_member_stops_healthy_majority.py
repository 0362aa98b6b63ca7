"""A backup that was restored on one member's machine starts only after the original majority has stopped."""
import shutil
import subprocess

from harness import DIRECTORY, TRANSLOAD, Cluster, expect, run_scenario, wait_until


def scenario() -> None:
    cluster, backup = Cluster(), str(DIRECTORY / "backup")
    restored, *others = cluster.nodes
    restored.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.run("backup", "--output", backup)
    restored.kill()
    shutil.rmtree(restored.data_directory)
    subprocess.run([TRANSLOAD, "restore", *restored.command[2:], "--input", backup], check=True, capture_output=True)
    for _ in range(2):
        restored.start()
        wait_until(lambda: not all(node.is_running() for node in cluster.nodes), "a node to stop")
        expect(all(node.is_running() for node in others), "a healthy member stopped")
    log = restored.log_path.read_text()
    expect("belongs to another cluster" in log, f"the restored node exited with {log.splitlines()[-1]}")
    wait_until(lambda: others[0].query("REPLACE INTO d.t VALUES (1)", "SELECT * FROM d.t"), "a write to the original cluster")

    for node in others:
        node.kill()
    restored.command.append("--trust-disk")
    restored.start()
    expect(wait_until(lambda: restored.query("SELECT COUNT(*) FROM d.t"), "the restored node") == [(0,)], "the restored node differs from its backup")


run_scenario(scenario)
