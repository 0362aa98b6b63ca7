"""BACKUP-4: a target before a rollback stays reachable.

Trigger: --stop-before-time lies between the cluster's last commit and a rollback, after which the source writes.
Expected: the replay succeeds. Control: the source is idle.
"""
import subprocess
import time

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster, backup = MySQL(), Cluster(1), str(DIRECTORY / "backup")
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.run("backup", "--output", backup)
    node.query("INSERT INTO d.t VALUES (1)")
    time.sleep(1.1)
    target = ["--stop-before-time", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())]
    cluster.run("migrate", "rollback")
    if not IS_CONTROL:
        source.query("INSERT INTO d.t VALUES (2)")
        wait_until(lambda: len(node.query("TABLE d.t")) == 2, "the source's row")
    restored = Cluster(1, start=False)
    result = subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", node.url, *target],
                            capture_output=True, text=True, timeout=60)
    expect(result.returncode == 0, f"the replay was refused: {result.stderr[-420:]}")
    restored.start()
    expect(restored.nodes[0].query("SELECT * FROM d.t") == [(1,)], "the restored cluster has other rows")


run_scenario(scenario)
