"""A snapshot transfer resumes after its source restarts."""
import contextlib
import re
import threading
import time

from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster(flags=["--memory=256MiB", "--log-retention=1MiB", "--snapshot-rate=30MiB", "--election-timeout=2s"])
    leader, receiver = cluster.get_leader(), cluster.get_followers()[0]
    receiver.kill()
    # Each of these transactions spills, and so becomes one file.
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, payload BLOB)",
                 *["INSERT INTO d.t (payload) VALUES " + ",".join(["(RANDOM_BYTES(1000))"] * 6000)] * 25)
    time.sleep(15)
    receiver.start()

    def measure_staged_mb() -> int:
        while True:
            with contextlib.suppress(FileNotFoundError):
                return sum(path.stat().st_size for path in receiver.data_directory.glob("raft/snapshot-in/files/*")) // 10**6

    wait_until(lambda: measure_staged_mb() >= 60, "half of the snapshot")
    source_port = int(re.findall(r"source=127.0.0.1:(\d+)", receiver.log_path.read_text())[-1])
    crashed = receiver if IS_CONTROL else cluster.nodes[cluster.peer_ports.index(source_port)]
    crashed.kill()
    crash_time, before = time.monotonic(), measure_staged_mb()
    restart = threading.Timer(6, crashed.start)
    restart.start()
    wait_until(lambda: not before <= measure_staged_mb() < before + 40, "the transfer to continue")
    after, delay = measure_staged_mb(), time.monotonic() - crash_time
    restart.join()
    expect(after >= before, f"{before} MB were staged at the crash, and {after} MB {delay:.1f} s later")


run_scenario(scenario)
