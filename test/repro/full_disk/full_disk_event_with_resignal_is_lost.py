"""A one-time event whose handler rolls back and resignals is repeated after a full disk, like one without a handler."""
import os
import shutil
import subprocess
import time

import pymysql

from harness import IS_CONTROL, Cluster, cleanup, expect, query, run_scenario, wait_until

HANDLER = "" if IS_CONTROL else "DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;"


def is_disk_full(node) -> bool:
    try:
        node.query("INSERT INTO d.probe VALUES ()")
        return False
    except pymysql.MySQLError as error:
        return error.args[0] == 1114


def scenario() -> None:
    cluster = Cluster(1, start=False)
    node = cluster.nodes[0]
    node.data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m,mode=700", "tmpfs", node.data_directory], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", node.data_directory])
    cluster.start()
    lock_holder = node.connect()
    query(lock_holder, "DO GET_LOCK('body', 0)")
    node.query("CREATE DATABASE d", "CREATE TABLE d.probe (id INT AUTO_INCREMENT PRIMARY KEY)", "CREATE TABLE d.payments (id INT AUTO_INCREMENT PRIMARY KEY)",
               f"CREATE EVENT d.pay ON SCHEDULE AT NOW() DO BEGIN {HANDLER} DO GET_LOCK('body', 600); START TRANSACTION; INSERT INTO d.payments VALUES (); COMMIT; END")
    filler = node.data_directory / "other-program.log"
    with open(filler, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(node.data_directory).free - (40 << 20))
    wait_until(lambda: is_disk_full(node), "error 1114")
    lock_holder.close()
    wait_until(lambda: "event failed" in node.log_path.read_text(), "the first run")
    time.sleep(2)
    filler.unlink()
    wait_until(lambda: not is_disk_full(node), "writes to resume")
    wait_until(lambda: not node.query("SHOW EVENTS FROM d"), "the completion of the event")
    print(*[line for line in node.log_path.read_text().splitlines() if "event failed" in line], sep="\n")
    row_count = node.query("SELECT COUNT(*) FROM d.payments")[0][0]
    expect(row_count == 1, f"the event was dropped after inserting {row_count} rows")


run_scenario(scenario)
