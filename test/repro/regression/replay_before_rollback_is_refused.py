"""BACKUP-4, UPG-1: a target before a rollback stays reachable after a second cutover or, with --upgrade, after a cutover by 443ddc7."""
import subprocess
import sys

from fixtures import open_migration
from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until

IS_UPGRADE = "--upgrade" in sys.argv and not IS_CONTROL


def cut_over(cluster: Cluster, source: MySQL) -> None:
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")


def scenario() -> None:
    if IS_UPGRADE:
        cluster, source = open_migration("cutover", "443ddc7", cut_over)
    else:
        cluster, source = Cluster(1), MySQL()
        cut_over(cluster, source)
    node, restored, backup = cluster.nodes[0], Cluster(1, start=False), str(DIRECTORY / "backup")
    cluster.run("backup", "--output", backup)
    [(server_uuid,)] = node.query("INSERT INTO d.t VALUES (1)", "DELETE FROM d.t", "SELECT @@server_uuid")
    cluster.run("migrate", "rollback")
    source.query("INSERT INTO d.t VALUES (2)")
    wait_until(lambda: node.query("TABLE d.t"), "the source's row")
    if not IS_CONTROL and not IS_UPGRADE:
        cluster.run("migrate", "cutover")
    result = subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", node.url,
                             "--stop-before-gtid", f"{server_uuid}:2"], capture_output=True, text=True, timeout=60)
    expect(result.returncode == 0, f"the replay failed: {result.stderr.splitlines()[-1:]}")
    restored.start()
    expect(restored.nodes[0].query("TABLE d.t") == [(1,)], "the restored table differs from [(1,)]")


run_scenario(scenario)
