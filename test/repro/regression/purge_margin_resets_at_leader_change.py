"""The lag and the purge margin of a paused migration keep the age of its backlog across a leader change."""
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(["binlog_expire_logs_seconds=3610"]), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "pause")
    source.query("INSERT INTO d.t VALUES (1)")
    commit_time = time.monotonic()
    time.sleep(15)
    if not IS_CONTROL:
        cluster.run("member", "transfer-leader")
    time.sleep(2)
    age = time.monotonic() - commit_time
    stream = cluster.get_status()["migration"]["stream"]
    expect(stream["lag_seconds"] > age - 1 and stream["purge_margin_seconds"] < 3600,
           f"the unapplied transaction is {age:.0f} s old, and the retention is 3610 s, but the status is {stream}")


run_scenario(scenario)
