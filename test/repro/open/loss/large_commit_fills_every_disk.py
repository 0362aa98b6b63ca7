"""CORE-9, CORE-10: near a full disk an update rolls back with 1114, and reads and DROP keep working.

Trigger: one UPDATE of a table with compressible rows, whose row images are larger than the free disk space. No disk is nearly
full when it begins, and no other program writes. Control: the same rows are updated in 30 transactions.
Expected: the UPDATE commits or gets 1114; afterwards the table can be read and dropped.
Actual: it commits (1180). Its binlog then fills the disk of every node, reserve included, and no node applies anything again.
Reads and DROP fail on all nodes, also after a restart, until the operator adds disk space.
Cause (proven): internal/store/commit/disk_space.go:34 ignores the size of a growing transaction, and its temporary and bulk files
are compressed, so it stays within the margin. internal/server/binlogserver/large_transaction.go:17 writes the uncompressed rows at
apply. A transaction may have 4 GiB, and the margin is 512 MiB plus a 16th of the data, so large disks are affected too.
"""
import shutil
import subprocess

import pymysql

from harness import IS_CONTROL, Cluster, cleanup, expect, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster(flags=["--memory=512MiB"], start=False)
    for node in cluster.nodes:
        node.data_directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500m,mode=700", "tmpfs", node.data_directory], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", node.data_directory])
    cluster.start()

    def list_free_mib() -> list[int]:
        return [shutil.disk_usage(node.data_directory).free >> 20 for node in cluster.nodes]

    leader = cluster.get_leader()
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, n INT, document TEXT)",
                 *["INSERT INTO d.t (n, document) VALUES " + ",".join(["(0, REPEAT(UUID(), 555))"] * 3000)] * 3)
    print("free MiB before:", list_free_mib())
    for condition in [f"id % 30 = {remainder}" for remainder in range(30)] if IS_CONTROL else ["TRUE"]:
        try:
            leader.query(f"UPDATE d.t SET n = 1 WHERE {condition}")
        except pymysql.MySQLError as error:
            print("the UPDATE:", error)
            break

    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.start()
    try:
        wait_until(lambda: leader.query("DROP TABLE IF EXISTS d.t", "SHOW DATABASES"), "a DROP and a read", 25)
    except TimeoutError:
        expect(False, f"no DROP and read 25 s after a restart of all nodes; free MiB: {list_free_mib()}")


run_scenario(scenario)
