"""A node fetches its snapshot from the leader when the other follower's disk is full."""
import contextlib
import subprocess
import threading
import time

from harness import IS_CONTROL, Cluster, cleanup, expect, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster(flags=["--memory=256MiB", "--log-retention=1MiB"], start=False)
    full, leader, receiver = cluster.nodes
    full.data_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "tmpfs", full.data_directory], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", full.data_directory])
    cluster.start()
    cluster.run("member", "transfer-leader", leader.address)
    receiver.kill()
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, payload BLOB)",
                 *["INSERT INTO d.t (payload) VALUES " + ",".join(["(RANDOM_BYTES(1000))"] * 6000)] * 25)
    time.sleep(3)

    def keep_disk_full() -> None:
        with open(full.data_directory / "other.data", "wb", buffering=0) as file:
            while True:
                with contextlib.suppress(OSError):
                    while file.write(bytes(1 << 20)):
                        pass
                time.sleep(0.01)

    if IS_CONTROL:
        full.kill()
    else:
        threading.Thread(target=keep_disk_full, daemon=True).start()
    time.sleep(4)
    receiver.start()
    try:
        wait_until(lambda: receiver.query("SELECT COUNT(*) FROM d.t"), "the catch-up", 40)
    except TimeoutError:
        reasons = [line.partition("msg=")[2] for line in receiver.log_path.read_text().splitlines() if "snapshot" in line]
        expect(False, f"the node has not caught up after 40 s: {reasons[-3:]}")


run_scenario(scenario)
