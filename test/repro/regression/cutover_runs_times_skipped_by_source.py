"""A cutover must not run the times of a recurring event that MySQL has skipped while its scheduler was off.

Control: the scheduler is on from the start, so MySQL runs that time.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL([] if IS_CONTROL else ["event_scheduler=OFF"]), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.runs (id SERIAL, name CHAR(10))",
                 "CREATE EVENT d.daily ON SCHEDULE EVERY 1 DAY STARTS NOW() + INTERVAL 1 SECOND DO INSERT INTO d.runs (name) VALUES ('daily')")
    cluster.follow(source)
    wait_until(lambda: source.query("SELECT 1 FROM information_schema.EVENTS WHERE NOW() > STARTS + INTERVAL 1 SECOND"), "the event's time to pass")
    source.query("SET GLOBAL event_scheduler = ON")
    wait_until(lambda: source.query("SELECT 1 FROM information_schema.PROCESSLIST WHERE STATE = 'Waiting for next activation'"), "the scheduler")
    cluster.run("migrate", "cutover", "--no-reverse-stream")
    node, select = cluster.nodes[0], "SELECT COUNT(*) FROM d.runs WHERE name = 'daily'"
    node.query("CREATE EVENT d.marker ON SCHEDULE AT NOW() + INTERVAL 2 SECOND ON COMPLETION PRESERVE DO INSERT INTO d.runs (name) VALUES ('marker')")
    wait_until(lambda: node.query("SELECT 1 FROM d.runs WHERE name = 'marker'"), "a later event on the cluster")
    expected, actual = source.query(select), node.query(select)
    expect(actual == expected, f"the event's run count is {actual} on the cluster and {expected} on the source")


run_scenario(check_scenario)
