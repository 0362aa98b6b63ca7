"""A restore from a backup in a rollback, replayed past its abort, accepts writes while its status says that it stays read-only.

ARCH-7, OPS-6. Control: the backup is from before the rollback.
"""
import json
import subprocess
from datetime import datetime, timezone

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, query, run_scenario, wait_until


def wait_until_archived(cluster: Cluster) -> None:
    start_time = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f")
    wait_until(lambda: json.loads(cluster.run("archive", "status", "--json").stdout).get("recovery_time", "").rstrip("Z") > start_time, "the archive")


def enable_archive(cluster: Cluster) -> None:
    cluster.run("archive", "enable", "--to", str(DIRECTORY / "archive"), "--ship-interval", "100ms")
    wait_until_archived(cluster)


def check_scenario() -> None:
    source, cluster, restored = MySQL(), Cluster(1), Cluster(1, start=False)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node.query("INSERT INTO d.t VALUES (1)")
    wait_until(lambda: source.query("TABLE d.t"), "the reverse stream")
    if IS_CONTROL:
        enable_archive(cluster)
    reader = source.connect()
    query(reader, "LOCK TABLES d.t READ")  # The rollback cannot drain the reverse stream.
    node.query("INSERT INTO d.t VALUES (2)")
    with subprocess.Popen([TRANSLOAD, "migrate", "rollback", "--timeout", "60s", "--cluster", cluster.addresses]) as rollback:
        try:
            wait_until(lambda: cluster.get_status()["migration"]["phase"] == "rolling_back", "rolling_back")
            source.pause()
        finally:
            rollback.kill()
    if not IS_CONTROL:
        enable_archive(cluster)
    cluster.run("migrate", "abort")
    node.query("INSERT INTO d.t VALUES (3)")
    wait_until_archived(cluster)
    first_backup = min(path.name for path in (DIRECTORY / "archive/backups").glob("*.json")).split("-")[0].lstrip("0")
    subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", DIRECTORY / "archive", "--backup", first_backup], check=True, capture_output=True)
    restored.start()
    rows = restored.nodes[0].query("INSERT INTO d.t VALUES (4)", "TABLE d.t")
    expect(len(rows) == 4, f"rows: expected 1 to 4, actual {rows}")
    phase = wait_until(lambda: {restored.get_status()["migration"]["phase"]} - {"unknown", "rolling_back"}, "the phase").pop()
    expect(phase == "completed", f"the restored cluster accepts writes, and its status is: {restored.run('migrate', 'status', check=False).stdout}")


run_scenario(check_scenario)
