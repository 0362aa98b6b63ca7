"""K17: A transaction of 40 MiB waits behind a table lock. The source dies before the leader has copied it, and the leader crashes later.

CUT-12: `promote` applies the transactions that the cluster has received.
Control: the transaction has 40 KiB.
"""
# Depends on timing.
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

ROW_COUNT = 40


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, content LONGBLOB)")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    holder = leader.connect()
    query(holder, "LOCK TABLES d.t READ")
    source.query("BEGIN", *(f"INSERT INTO d.t VALUES ({row_id}, REPEAT('x', {1 << (10 if IS_CONTROL else 20)}))" for row_id in range(ROW_COUNT)), "COMMIT")
    time.sleep(1)  # The copy starts after 2 s.
    source.kill()
    time.sleep(3)
    leader.kill()
    cluster.run("migrate", "promote", "--external-fence", "--accept-data-loss", "--accept-differences")
    [(row_count,)] = follower.query("SELECT COUNT(*) FROM d.t")
    expect(row_count == ROW_COUNT, f"row count: expected {ROW_COUNT}, actual {row_count}")


run_scenario(check_scenario)
