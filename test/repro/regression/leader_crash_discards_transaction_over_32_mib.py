"""K17: The leader has received a transaction of 80 MB that waits behind a table lock. The source dies, and the leader is killed.
The records of the relay log hold only 32 MiB, so the successor must find that transaction in the replicated copy.

CUT-12: `promote` applies the transactions that the cluster has received.
Control: the transaction has 8 MB.
"""
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

ROW_COUNT = 80 if IS_CONTROL else 800


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(flags=["--log-level=debug"])
    source.query("CREATE DATABASE d", "CREATE TABLE d.large (id INT PRIMARY KEY, body LONGBLOB)", "CREATE TABLE d.locked (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    holder = leader.connect()
    query(holder, "LOCK TABLES d.locked READ")
    source.query("TRUNCATE d.locked", "INSERT INTO d.large VALUES " + ", ".join(f"({row_id}, REPEAT('x', 100000))" for row_id in range(ROW_COUNT)))
    [(executed,)] = source.query("SELECT @@gtid_executed")
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline and not any("replicated received" in line and executed in line for line in leader.log_path.read_text().splitlines()):
        time.sleep(0.1)
    source.kill()
    leader.kill()
    cluster.run("migrate", "promote", "--external-fence", "--accept-data-loss", "--accept-differences")
    [(row_count,)] = follower.query("SELECT COUNT(*) FROM d.large")
    expect(row_count == ROW_COUNT, f"row_count: expected {ROW_COUNT}, actual {row_count}")


run_scenario(check_scenario)
