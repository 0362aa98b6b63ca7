"""A follower repairs 20 MiB of zeros in its binlog."""
import time

from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until

CORRUPTION_OFFSET = 2 << 20


def scenario() -> None:
    cluster = Cluster(flags=["--memory=256MiB", "--election-timeout=2s"])
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, content BLOB)",
                 *["INSERT INTO d.t (content) VALUES " + ",".join(["(RANDOM_BYTES(1024))"] * 1000)] * 30)
    follower.query("SELECT COUNT(*) FROM d.t")
    time.sleep(3)
    path = follower.data_directory / "binlog" / "binlog.000001"
    with open(path, "r+b") as file:
        file.seek(CORRUPTION_OFFSET)
        file.write(bytes((4 if IS_CONTROL else 20) << 20))
    try:
        wait_until(lambda: not path.exists() or bytes(1 << 16) not in path.read_bytes(), "the repair", 60)
    except TimeoutError:
        expect(False, f"the file is still corrupt after 60 s: {follower.log_path.read_text().splitlines()[-1]}")


run_scenario(scenario)
