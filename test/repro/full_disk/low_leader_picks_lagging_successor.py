"""A nearly full leader hands over although the first member is receiving a snapshot."""
import shutil
import subprocess
import time

import pymysql

from harness import IS_CONTROL, Cluster, cleanup, expect, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster(5, flags=["--memory=512MiB", "--log-retention=1MiB", "--snapshot-rate=256KiB"], start=False)
    leader, lagging = cluster.nodes[2], cluster.nodes[-1 if IS_CONTROL else 0]
    leader.data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "tmpfs", leader.data_directory], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", leader.data_directory])
    cluster.start()
    cluster.run("member", "transfer-leader", leader.address)
    lagging.kill()
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, payload BLOB)",
                 *["INSERT INTO d.t (payload) VALUES " + ",".join(["(RANDOM_BYTES(1000))"] * 1000)] * 20)
    time.sleep(4)
    lagging.start()
    wait_until(lambda: "receiving a snapshot" in lagging.log_path.read_text(), "the snapshot")

    (leader.data_directory / "other.data").write_bytes(bytes(shutil.disk_usage(leader.data_directory).free - (80 << 20)))
    time.sleep(0.5)
    failure, deadline = None, time.monotonic() + 30
    while time.monotonic() < deadline:
        try:
            cluster.nodes[1].query("INSERT INTO d.t VALUES ()")
            return
        except pymysql.MySQLError as error:
            failure = error
            time.sleep(0.5)
    expect(False, f"three current voters have ample space, and no insert has worked for 30 s: {failure}")


run_scenario(scenario)
