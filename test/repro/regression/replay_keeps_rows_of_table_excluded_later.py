"""`--exclude-tables` after a rollback drops a table without a gap marker, so a replay restores rows that the cluster no longer had.

The operator rolls back, excludes `shop.log` with a repeated `migrate start`, and cuts over again while the source is idle. The application
then creates the table anew. A replay from a backup of the first cutover passes over the drop, and returns a state that never existed.

BACKUP-4, BACKUP-5. A rejected restore keeps the promises.
Control: a client drops the table after `finish`, which is logged.
"""
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster, location = MySQL(), Cluster(1), str(DIRECTORY / "backup")
    node = cluster.nodes[0]
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)", "CREATE TABLE shop.log (id INT PRIMARY KEY)",
                 "INSERT INTO shop.log VALUES (1)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node.query("INSERT INTO shop.orders VALUES (1)")
    cluster.run("backup", "--output", location)
    cluster.run("migrate", "rollback")
    if not IS_CONTROL:
        cluster.run("migrate", "start", "--source", source.url, "--exclude-tables", "shop.log")
    cluster.run("migrate", "cutover")
    cluster.run("migrate", "finish")
    if IS_CONTROL:
        node.query("DROP TABLE shop.log")
    node.query("CREATE TABLE IF NOT EXISTS shop.log (id INT PRIMARY KEY)", "INSERT INTO shop.log VALUES (2)")

    restored = Cluster(1, start=False).nodes[0]
    command = [TRANSLOAD, "restore", *restored.command[2:], f"--input={location}", f"--replay-from={node.url}"]
    if subprocess.run(command, capture_output=True, check=IS_CONTROL).returncode:
        return
    restored.start()
    wait_until(lambda: restored.query("SHOW DATABASES"), "the restored node")
    expected_rows, rows = (server.query("SELECT id FROM shop.log ORDER BY id") for server in (node, restored))
    expect(rows == expected_rows, f"restore exited with 0; expected {expected_rows} in shop.log, got {rows}")


run_scenario(check_scenario)
