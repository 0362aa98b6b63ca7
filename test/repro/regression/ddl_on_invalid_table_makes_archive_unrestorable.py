"""After `promote --accept-differences`, CREATE TABLE ... LIKE an invalid table succeeds, and the archive cannot be restored beyond it.

The source is lost while `shop.items` waits for its recopy. The operator promotes, and replaces that table with an empty one of the
same definition. `archive status` promises the current time and `archive verify` passes, but a restore fails at that statement.

ARCH-1, ARCH-5, BACKUP-4. If the cluster rejects LIKE, the script writes the definition out, which keeps the promises.
Control: the replacement's definition is written out.
"""
import subprocess
import time

import pymysql
from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until

EXPLICIT_DEFINITION = "CREATE TABLE shop.new_items (id INT PRIMARY KEY)"


def check_scenario() -> None:
    source, cluster, location = MySQL(), Cluster(1), str(DIRECTORY / "archive")
    node = cluster.nodes[0]
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)", "CREATE TABLE shop.items (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "pause")
    cluster.run("migrate", "recopy", "--tables", "shop.items")
    source.kill()
    cluster.run("migrate", "promote", "--external-fence", "--accept-differences", "--accept-data-loss")
    cluster.run("archive", "enable", "--to", location, "--ship-interval", "200ms")
    wait_until(lambda: cluster.get_status()["archive"].get("recovery_time"), "the first backup")

    try:
        node.query(EXPLICIT_DEFINITION if IS_CONTROL else "CREATE TABLE shop.new_items LIKE shop.items")
    except pymysql.MySQLError:
        node.query(EXPLICIT_DEFINITION)
    node.query("DROP TABLE shop.items", "RENAME TABLE shop.new_items TO shop.items", "INSERT INTO shop.orders VALUES (1)")
    time.sleep(2)
    status = wait_until(lambda: (status := cluster.get_status()["archive"])["lag_seconds"] < 1 and status, "the upload")
    node.kill()

    verification = subprocess.run([TRANSLOAD, "archive", "verify", f"--input={location}"], capture_output=True)
    restored = Cluster(1, start=False).nodes[0]
    result = subprocess.run([TRANSLOAD, "restore", *restored.command[2:], f"--input={location}"], capture_output=True, text=True)
    expect(result.returncode == 0, f"the status promised {status['recovery_time']}, archive verify exited with {verification.returncode}, "
           f"and restore failed: {result.stderr.strip()[-260:]}")
    restored.start()
    wait_until(lambda: restored.query("SHOW DATABASES"), "the restored node")
    rows = restored.query("SELECT id FROM shop.orders")
    expect(rows == [(1,)], f"expected row 1 in shop.orders, got {rows}")


run_scenario(check_scenario)
