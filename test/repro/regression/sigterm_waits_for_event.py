"""SIGTERM of the leader lets an event that has committed finish, or logs that it did not."""
import contextlib
import signal

from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until

ROW_COUNT = 300


def scenario() -> None:
    cluster = Cluster()
    node = cluster.get_followers()[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.invoices (id INT PRIMARY KEY)",
               "CREATE EVENT d.billing ON SCHEDULE AT NOW() + INTERVAL 1 SECOND DO BEGIN DECLARE i INT DEFAULT 0; "
               f"WHILE i < {ROW_COUNT} DO INSERT INTO d.invoices VALUES (i); DO SLEEP(0.02); SET i = i + 1; END WHILE; END")

    def count_rows() -> int:
        return node.query("SELECT COUNT(*) FROM d.invoices")[0][0]

    wait_until(lambda: count_rows() >= 60, "the event")
    if not IS_CONTROL:
        leader = cluster.get_leader()
        leader.kill(signal.SIGTERM)
        if "stopping during the run of an event" in leader.log_path.read_text():
            return
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: count_rows() == ROW_COUNT, "the end of the event", 20)
    expect(count_rows() == ROW_COUNT, f"the body stopped after {count_rows()} of {ROW_COUNT} rows; remaining events: {node.query('SHOW EVENTS FROM d')}")


run_scenario(scenario)
