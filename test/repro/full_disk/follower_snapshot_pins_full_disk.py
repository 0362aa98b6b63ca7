"""An idle transaction through a nearly full follower does not keep a dropped table on its disk."""
import subprocess
import time

import pymysql

from harness import IS_CONTROL, Cluster, Server, cleanup, expect, query, run_scenario


def find_insert_error(node: Server, timeout: float) -> Exception | None:
    deadline = time.monotonic() + timeout
    while True:
        try:
            node.query("INSERT INTO d.small VALUES ()")
            return None
        except pymysql.MySQLError as error:
            if time.monotonic() > deadline:
                return error
            time.sleep(0.5)


def scenario() -> None:
    cluster = Cluster(flags=["--binlog-max-size=16MiB"], start=False)
    follower, leader = cluster.nodes[:2]
    for node in cluster.nodes:
        node.data_directory.mkdir()
        size = "320m" if node is follower else "600m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", node.data_directory], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", node.data_directory])
    cluster.start()
    cluster.run("member", "transfer-leader", leader.address)
    leader.query("CREATE DATABASE d", "CREATE TABLE d.small (id INT AUTO_INCREMENT PRIMARY KEY)",
                 "CREATE TABLE d.large (id INT AUTO_INCREMENT PRIMARY KEY, payload BLOB)")
    while find_insert_error(leader, 4) is None:
        try:
            leader.query("INSERT INTO d.large (payload) VALUES " + ",".join(["(RANDOM_BYTES(1000))"] * 1000))
        except pymysql.MySQLError as error:
            if error.args[0] != 1114:
                raise

    idle = follower.connect()
    query(idle, "START TRANSACTION READ ONLY" if IS_CONTROL else "BEGIN", "SELECT COUNT(*) FROM d.small", "SELECT COUNT(*) FROM d.small")
    leader.query("DROP TABLE d.large")
    if error := find_insert_error(leader, 35):
        query(idle, "ROLLBACK")
        print("after the client's ROLLBACK:", find_insert_error(leader, 15) or "inserts work")
    expect(error is None, f"35 s after the only large table was dropped, an insert gets {error}")


run_scenario(scenario)
