"""An UPDATE whose binlog exceeds the free space leaves the cluster able to read and to drop tables."""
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
