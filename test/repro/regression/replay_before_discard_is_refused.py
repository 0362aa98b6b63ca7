"""BACKUP-4: after `migrate abort --discard`, a replay reaches a GTID before the rollback, and does not pass the source's later write."""
import subprocess

from harness import DIRECTORY, TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster, backup = MySQL(), Cluster(1), str(DIRECTORY / "backup")
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source, "--databases=d")
    cluster.run("migrate", "cutover")
    cluster.run("backup", "--output", backup)
    node.query("INSERT INTO d.t VALUES (1)")
    [(uuid,)] = node.query("DELETE FROM d.t", "SELECT @@server_uuid")
    cluster.run("migrate", "rollback")
    source.query("INSERT INTO d.t VALUES (2)")
    wait_until(lambda: node.query("TABLE d.t"), "the source's row")
    node.query("CREATE DATABASE reports", "DROP DATABASE reports")
    cluster.run("migrate", "abort", "--discard")
    restored = Cluster(1, start=False)
    command = [TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", node.url, "--stop-before-gtid"]
    result = subprocess.run([*command, f"{uuid}:4"], capture_output=True, text=True, timeout=120)
    expect("has a gap" in result.stderr, f"a replay past the source's write reports no gap: {result.stderr[-400:]}")
    result = subprocess.run([*command, f"{uuid}:2"], capture_output=True, text=True, timeout=120)
    expect(result.returncode == 0, f"the replay was refused: {result.stderr[-420:]}")
    restored.start()
    expect(restored.nodes[0].query("SELECT * FROM d.t") == [(1,)], "the restored cluster has other rows")


run_scenario(scenario)
