"""BACKUP-4, BACKUP-5: a replay does not pass `abort --discard` and a new load, even if the source was idle."""
import subprocess

from harness import DIRECTORY, TRANSLOAD, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster, backup = MySQL(), Cluster(1), str(DIRECTORY / "backup")
    node = cluster.nodes[0]
    for database in "shop", "billing":
        source.query(f"CREATE DATABASE {database}", f"CREATE TABLE {database}.t (id INT PRIMARY KEY)", f"INSERT INTO {database}.t VALUES (1)")
    cluster.follow(source, "--databases", "shop")
    cluster.run("migrate", "cutover")
    cluster.run("backup", "--output", backup)
    cluster.run("migrate", "rollback")
    cluster.run("migrate", "abort", "--discard")
    cluster.follow(source, "--databases", "shop,billing")
    cluster.run("migrate", "cutover")
    node.query("INSERT INTO shop.t VALUES (3)")
    restored = Cluster(1, start=False)
    command = [TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", node.url]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    expect(result.returncode and "has a gap" in result.stderr, f"the replay reports no gap: {result.stderr[-400:]}")


run_scenario(scenario)
