"""BACKUP-4: a replay never passes writes of the source, also when clients commit in another database after a rollback."""
import re
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster, restored, backup = MySQL(), Cluster(1), Cluster(1, start=False), str(DIRECTORY / "backup")
    node = cluster.nodes[0]

    def write_on_source() -> None:
        source.query("INSERT INTO d.t VALUES (2)")
        wait_until(lambda: node.query("SELECT * FROM d.t WHERE id = 2"), "the source's row")

    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source, "--databases=d")
    cluster.run("migrate", "cutover")
    node.query("INSERT INTO d.t VALUES (1)")
    cluster.run("backup", "--output", backup)
    cluster.run("migrate", "rollback")
    if not IS_CONTROL:
        write_on_source()
    node.query("CREATE DATABASE reports", "CREATE TABLE reports.t (id INT PRIMARY KEY)", "INSERT INTO reports.t SELECT * FROM d.t")
    statement = "SELECT 'd', id FROM d.t UNION ALL SELECT 'reports', id FROM reports.t"
    expected = node.query(statement)
    uuid, executed = node.query("DELETE FROM reports.t", "SELECT @@server_uuid, @@gtid_executed")[0]
    number = re.search(uuid + r":(?:\d+-)?(\d+)", executed)[1]
    if IS_CONTROL:
        write_on_source()
    result = subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", node.url,
                             "--stop-before-gtid", f"{uuid}:{number}"], capture_output=True, text=True, timeout=60)
    if "has a gap" in result.stderr:
        return
    result.check_returncode()
    restored.start()
    actual = restored.nodes[0].query(statement)
    expect(actual == expected, f"the replay succeeded with {actual} instead of {expected}")


run_scenario(scenario)
