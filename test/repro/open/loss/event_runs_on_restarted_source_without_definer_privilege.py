"""P11, P8, CUT-4: if the migration's account may not alter an event, the old source commits it again when it restarts.

Trigger: the source has settings from SET PERSIST that take some milliseconds to apply, and is down when a one-time event is due.
Control: the source keeps running.
Expected: one run commits, on the cluster. Actual: both sides commit a run.
Cause: MySQL 8 starts its scheduler before it applies the persisted super_read_only. The cutover therefore disables the events,
which keeps their definers only with SET_ANY_DEFINER.
"""
import signal
import time

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query(
        "SET PERSIST innodb_log_buffer_size = 268435456", "SET PERSIST key_buffer_size = 268435456",
        "CREATE DATABASE d", "CREATE TABLE d.runs (id INT AUTO_INCREMENT PRIMARY KEY, server_id BIGINT)",
        "CREATE EVENT d.payout ON SCHEDULE AT NOW() + INTERVAL 12 SECOND DO INSERT INTO d.runs (server_id) VALUES (@@server_id)")
    source.query(f"CREATE USER migrator IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON *.* TO migrator", "REVOKE SUPER, SET_ANY_DEFINER ON *.* FROM migrator")
    source.url = source.url.replace("admin:", "migrator:")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    leader = cluster.get_leader()
    if leader.query("SELECT * FROM d.runs"):
        raise RuntimeError("the event ran before the cutover")
    if not IS_CONTROL:
        source.kill(signal.SIGTERM)
    cluster_runs = wait_until(lambda: leader.query("SELECT * FROM d.runs"), "the run on the cluster")
    if not IS_CONTROL:
        source.start()
    time.sleep(3)
    source_runs = source.query("SELECT * FROM d.runs WHERE server_id = @@server_id")
    source_only = cluster.get_status()["migration"].get("source_only_gtid_set")
    expect(not source_runs, f"the event committed {cluster_runs} on the cluster and {source_runs} on the fenced source, as {source_only}")


run_scenario(scenario)
