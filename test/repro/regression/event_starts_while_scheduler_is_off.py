"""After SET GLOBAL event_scheduler = OFF, a new leader starts the body of a one-time event again, and it commits.

The first run has committed nothing when its leader is killed. The operator then sees no running event on the old leader and a
scheduler that is off, yet the body starts from its first statement.

EVENT-2: event_scheduler=OFF stops all events, and one-time events wait.
Control: the event is recurring.
"""
import time

from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until

BODY_SECONDS = 3


def check_scenario() -> None:
    cluster = Cluster(3)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query(
        "CREATE DATABASE d", "CREATE TABLE d.runs (started_at DATETIME(6))",
        f"CREATE EVENT d.job ON SCHEDULE {'EVERY 1 DAY' if IS_CONTROL else 'AT NOW()'} DO"
        f" BEGIN SET @started_at = NOW(6); DO SLEEP({BODY_SECONDS}); INSERT INTO d.runs VALUES (@started_at); END")
    wait_until(lambda: any("EVENT `job`" in str(row) for row in leader.query("SHOW PROCESSLIST")), "the first run")
    disabled_at = leader.query("SET GLOBAL event_scheduler = OFF", "SELECT NOW(6)")[0][0]
    leader.kill()
    cluster.get_leader()
    time.sleep(BODY_SECONDS + 3)
    scheduler_state = follower.query("SELECT @@global.event_scheduler")[0][0]
    late_starts = [str(row[0]) for row in follower.query("SELECT started_at FROM d.runs") if row[0] > disabled_at]
    expect(not late_starts, f"event_scheduler is {scheduler_state} since {disabled_at}, but a run started at {late_starts} and committed")


run_scenario(check_scenario)
