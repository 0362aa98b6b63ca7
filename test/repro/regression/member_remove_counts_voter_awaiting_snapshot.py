"""`member remove` does not leave a quorum that depends on a voter which is receiving a snapshot."""
import time

import pymysql

from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster(flags=["--log-retention=64MiB", "--memory=256MiB"])
    leader, (lagging, healthy) = cluster.get_leader(), cluster.get_followers()
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, content BLOB)", "CREATE TABLE d.numbers (n INT)",
                 "INSERT INTO d.numbers VALUES " + ",".join(["(0)"] * 1000))
    lagging.kill()
    leader.query(*["INSERT INTO d.t (content) SELECT RANDOM_BYTES(1024) FROM d.numbers"] * 160)
    time.sleep(5)
    lagging.start(*([] if IS_CONTROL else ["--snapshot-rate=1MiB"]))
    wait_until(lambda: ("installed a snapshot" if IS_CONTROL else "receiving a snapshot") in lagging.log_path.read_text(), "the snapshot")
    if cluster.run("member", "remove", healthy.address, check=IS_CONTROL).returncode:
        return
    error_numbers = []
    for _ in range(2):
        try:
            leader.query("INSERT INTO d.numbers VALUES (1)")
        except pymysql.MySQLError as error:
            error_numbers.append(error.args[0])
    expect(len(error_numbers) < 2, f"`member remove` succeeded, and the next writes got the errors {error_numbers}")


run_scenario(scenario)
