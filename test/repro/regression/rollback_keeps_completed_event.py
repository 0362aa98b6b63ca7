"""An event without ON COMPLETION PRESERVE that has completed on the cluster must not stay on the source after a rollback.

The cluster drops no event while MySQL 5.7 follows it. Control: the event is preserved, so it must stay disabled.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX")
    cluster = Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.runs (id SERIAL)",
                 f"CREATE EVENT d.e ON SCHEDULE AT NOW() + INTERVAL 2 SECOND ON COMPLETION {'' if IS_CONTROL else 'NOT'} PRESERVE DO INSERT INTO d.runs VALUES ()")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    node.query("SET GLOBAL event_scheduler = ON")
    wait_until(lambda: node.query("SELECT 1 FROM d.runs"), "the event's run")
    cluster.run("migrate", "rollback")
    select = "SELECT STATUS FROM information_schema.EVENTS WHERE EVENT_SCHEMA = 'd'"
    expected, actual = [("DISABLED",)] if IS_CONTROL else [], source.query(select)
    expect(actual == expected, f"the source's events have the status {actual} instead of {expected}")
    cluster.run("migrate", "wait")
    cluster.run("migrate", "verify")
    expect(source.query("SELECT COUNT(*) FROM d.runs") == [(1,)], "the event has run again")


run_scenario(check_scenario)
