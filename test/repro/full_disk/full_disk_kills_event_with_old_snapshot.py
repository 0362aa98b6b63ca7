"""A one-time event that a nearly full disk ends for its old snapshot, before its first commit, is repeated."""
import os
import shutil
import subprocess

import pymysql

from harness import IS_CONTROL, Cluster, cleanup, expect, query, run_scenario, wait_until


def is_disk_full(node) -> bool:
    try:
        node.query("INSERT INTO d.probe VALUES ()")
        return False
    except pymysql.MySQLError as error:
        return error.args[0] == 1114


def scenario() -> None:
    cluster = Cluster(1, flags=["--binlog-max-size=16MiB"], start=False)
    node = cluster.nodes[0]
    node.data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m,mode=700", "tmpfs", node.data_directory], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", node.data_directory])
    cluster.start()
    node.query("CREATE DATABASE d", "CREATE TABLE d.probe (id INT AUTO_INCREMENT PRIMARY KEY)", "CREATE TABLE d.payments (id INT AUTO_INCREMENT PRIMARY KEY)",
               "CREATE TABLE d.large (id INT AUTO_INCREMENT PRIMARY KEY, payload BLOB)",
               *["INSERT INTO d.large (payload) VALUES " + ",".join(["(RANDOM_BYTES(1000))"] * 6000)] * 6)
    # The control reads nothing, and so has no snapshot.
    read = "" if IS_CONTROL else "SELECT COUNT(*) INTO @row_count FROM d.payments;"
    lock_holder = node.connect()
    query(lock_holder, "DO GET_LOCK('body', 0)")
    node.query(f"CREATE EVENT d.pay ON SCHEDULE AT NOW() DO BEGIN START TRANSACTION; {read} DO GET_LOCK('body', 600); INSERT INTO d.payments VALUES (); COMMIT; END")
    wait_until(lambda: node.query("SELECT 1 FROM information_schema.PROCESSLIST WHERE INFO LIKE 'EVENT%'"), "the run")
    filler = node.data_directory / "other-program.log"
    with open(filler, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(node.data_directory).free - (50 << 20))
    wait_until(lambda: is_disk_full(node), "error 1114")
    node.query("DROP TABLE d.large")
    wait_until(lambda: IS_CONTROL or "event failed" in node.log_path.read_text(), "the end of the run")
    filler.unlink()
    wait_until(lambda: not is_disk_full(node), "writes to resume")
    lock_holder.close()
    wait_until(lambda: not node.query("SHOW EVENTS FROM d"), "the completion of the event")
    print(*[line for line in node.log_path.read_text().splitlines() if "event failed" in line or "snapshots" in line], sep="\n")
    row_count = node.query("SELECT COUNT(*) FROM d.payments")[0][0]
    expect(row_count == 1, f"the event was dropped after inserting {row_count} rows")


run_scenario(scenario)
