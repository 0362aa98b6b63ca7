"""BACKUP-4: after a rollback, a replay reaches each GTID before it, and refuses each target after a write of the source."""
import datetime
import subprocess
import time

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node, backup_path = cluster.nodes[0], str(DIRECTORY / "backup")
    cluster.run("backup", "--output", backup_path)
    server_uuid = node.query("INSERT INTO d.orders VALUES (1)", "DELETE FROM d.orders", "SELECT @@server_uuid")[0][0]
    time.sleep(1)
    if not IS_CONTROL:
        cluster.run("migrate", "rollback")
        source.query("INSERT INTO d.orders VALUES (2)")
        wait_until(lambda: node.query("TABLE d.orders"), "the row of the source")
    restored = Cluster(node_count=1, start=False)
    result = subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup_path, "--replay-from", node.url,
                             "--stop-before-gtid", f"{server_uuid}:2"], capture_output=True, text=True, timeout=60)
    expect(result.returncode == 0, result.stderr.splitlines()[-1])
    if not IS_CONTROL:
        command = [TRANSLOAD, "restore", *Cluster(1, start=False).nodes[0].command[2:], "--input", backup_path, "--replay-from", node.url]

        def require_refusal(*flags: str) -> None:
            expect(subprocess.run([*command, *flags], capture_output=True, timeout=60).returncode, f"a replay with {flags} skipped the source's row")

        require_refusal()
        require_refusal("--stop-before-time", datetime.datetime.now(datetime.timezone.utc).isoformat())
        cluster.run("migrate", "cutover")
        node.query("INSERT INTO d.orders VALUES (3)", "INSERT INTO d.orders VALUES (4)")
        require_refusal("--stop-before-gtid", f"{server_uuid}:5")
        cluster.run("migrate", "rollback")
        require_refusal("--stop-before-gtid", f"{server_uuid}:5")
    restored.start()
    expect(restored.nodes[0].query("SELECT * FROM d.orders") == [(1,)], "the restored rows differ")


run_scenario(scenario)
