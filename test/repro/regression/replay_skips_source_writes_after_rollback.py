"""BACKUP-5: after a rollback, a replay does not skip the source's writes to reach a later transaction of the cluster."""
import subprocess
import time

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster, backup = MySQL(), Cluster(1), str(DIRECTORY / "backup")
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)")
    cluster.follow(source, "--databases", "d")
    cluster.run("migrate", "cutover")
    node.query("INSERT INTO d.orders VALUES (1)")
    cluster.run("backup", "--output", backup)
    node.query("INSERT INTO d.orders VALUES (2)")
    cluster.run("migrate", "rollback")
    node.query("CREATE DATABASE other", "CREATE TABLE other.notes (id INT PRIMARY KEY)")

    def write_source_row() -> None:
        source.query("INSERT INTO d.orders VALUES (3)")
        wait_until(lambda: node.query("SELECT 1 FROM d.orders WHERE id = 3"), "the source's row")

    if not IS_CONTROL:
        write_source_row()
    node.query("INSERT INTO other.notes VALUES (4)")
    statement = "SELECT id FROM d.orders UNION ALL SELECT id FROM other.notes ORDER BY id"
    expected = node.query(statement)
    time.sleep(2)
    stop_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(1)
    node.query("DROP TABLE other.notes")
    if IS_CONTROL:
        write_source_row()
    restored = Cluster(1, start=False)
    result = subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", node.url,
                             "--stop-before-time", stop_time], capture_output=True, text=True, timeout=90)
    print(result.stdout, result.stderr[-400:])
    if result.returncode:
        if "gap" not in result.stderr:
            raise RuntimeError(result.stderr)
        return
    restored.start()
    actual = restored.nodes[0].query(statement)
    expect(actual == expected, f"at {stop_time} the cluster had {expected}; the replay succeeded with {actual}")


run_scenario(scenario)
