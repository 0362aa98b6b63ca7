"""A restore to a time after `migrate finish` has the account transload_reverse, which `finish` had dropped.

The password that the old source had for it can then read the restored cluster's whole binlog.

Control: the backup follows `migrate finish`.
"""
import json
import subprocess
from datetime import datetime, timezone

import pymysql
from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, Server, expect, run_scenario, wait_until


def wait_until_archived(cluster: Cluster) -> None:
    start_time = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f")
    wait_until(lambda: json.loads(cluster.run("archive", "status", "--json").stdout).get("recovery_time", "") > start_time, "the archive")


def check_scenario() -> None:
    source, cluster, restored = MySQL(), Cluster(1), Server("restored", "root")
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    user, password = source.query("SELECT User_name, User_password FROM mysql.slave_master_info")[0]
    if IS_CONTROL:
        cluster.run("migrate", "finish")
    cluster.run("archive", "enable", "--to", str(DIRECTORY / "archive"), "--ship-interval=200ms")
    wait_until_archived(cluster)
    cluster.run("migrate", "finish")
    wait_until_archived(cluster)
    flags = [f"--data-dir={restored.data_directory}", f"--listen={restored.address}"]
    subprocess.run([TRANSLOAD, "restore", *flags, "--input", DIRECTORY / "archive", "--backup=1"], check=True, capture_output=True)
    restored.command = [TRANSLOAD, "node", *flags]
    restored.start()
    wait_until(lambda: restored.query("SHOW DATABASES"), "the restored node")
    try:
        grants = restored.query("SHOW GRANTS", user=user, password=password)
    except pymysql.OperationalError as error:
        expect(error.args[0] == 1045, f"expected error 1045, actual {error}")
        return
    expect(False, f"the dropped account logs in to the restored cluster, and has {grants}")


run_scenario(check_scenario)
