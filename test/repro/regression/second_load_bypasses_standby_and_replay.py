"""A second load from the finished, still fenced source leaves no gap marker, so a standby and a replay silently lack every loaded row.

After `migrate finish`, the operator drops the database on the cluster and migrates it again, as the error of `migrate start` advises
("drop its databases"). The source has no new transaction. The binlog has the DROP DATABASE but not the load. The standby shows no lag or
failure, and `migrate promote` asks for no consent. `restore --replay-from` also exits with 0. Neither has the database.

STANDBY-1, STANDBY-3, CUT-13, BACKUP-5 (a replay rejects a gap), P2. A stopped standby and a rejected restore keep the promises.
Control: the source commits one transaction before the second load, so the cutover logs the marker.
"""
import subprocess
import time

import pymysql
from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until

EXPECTED_ROWS = [(1,), (2,), (3,)]


def restore_cluster(location: str, *flags: str) -> Cluster | None:
    """Returns None if the restore is rejected."""
    cluster = Cluster(1, start=False)
    node = cluster.nodes[0]
    if subprocess.run([TRANSLOAD, "restore", *node.command[2:], f"--input={location}", *flags], capture_output=True).returncode:
        return None
    node.start()
    wait_until(lambda: node.query("SHOW DATABASES"), "the restored node")
    return cluster


def read_rows(cluster: Cluster) -> object:
    try:
        return cluster.nodes[0].query("SELECT id FROM shop.orders ORDER BY id")
    except pymysql.MySQLError as error:
        return error


def check_scenario() -> None:
    source, primary, location = MySQL(), Cluster(1), str(DIRECTORY / "backup")
    node = primary.nodes[0]
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)", "INSERT INTO shop.orders VALUES (1), (2)")
    primary.follow(source)
    primary.run("migrate", "cutover")
    node.query("INSERT INTO shop.orders VALUES (3)")
    wait_until(lambda: source.query("SELECT id FROM shop.orders WHERE id = 3"), "the reverse stream")
    primary.run("migrate", "finish")
    primary.run("backup", "--output", location)
    standby = restore_cluster(location, "--read-only")
    standby.run("standby", "start", "--source", node.url)

    node.query("DROP DATABASE shop")
    if IS_CONTROL:
        source.query("SET GLOBAL super_read_only = OFF", "CREATE TABLE shop.notes (id INT PRIMARY KEY)", "SET GLOBAL super_read_only = ON")
    primary.follow(source)
    primary.run("migrate", "cutover")
    primary.run("migrate", "finish")
    if (primary_rows := read_rows(primary)) != EXPECTED_ROWS:
        raise RuntimeError(f"expected {EXPECTED_ROWS} on the primary, got {primary_rows!r}")
    time.sleep(5)  # This leaves time for the standby's stream and comparison.

    violations = []
    replayed = restore_cluster(location, "--replay-from", node.url)
    if replayed and (rows := read_rows(replayed)) != EXPECTED_ROWS:
        violations.append(f"restore --replay-from exited with 0, and a read of the 3 rows gives {rows!r}")
    if standby.run("migrate", "wait", check=False).returncode == 0:
        node.kill()
        if standby.run("migrate", "promote", "--external-fence", check=False).returncode == 0 and (rows := read_rows(standby)) != EXPECTED_ROWS:
            violations.append(f"wait and promote exited with 0 on the standby, and a read of the 3 rows gives {rows!r}")
    expect(not violations, "; ".join(violations))


run_scenario(check_scenario)
