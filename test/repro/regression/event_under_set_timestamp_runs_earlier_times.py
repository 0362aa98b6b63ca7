"""A recurring event that was created under a past `timestamp`, as by `mysqlbinlog | mysql`, ran each time of the 5 minutes before its creation.

Control: the session has the present time.
"""
from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until


def check_scenario() -> None:
    node = Cluster(1).nodes[0]
    node.query("CREATE DATABASE d", "USE d", "CREATE TABLE runs (name TEXT)", "CREATE EVENT first ON SCHEDULE AT NOW() + INTERVAL 1 SECOND DO INSERT INTO runs VALUES ('first')")
    wait_until(lambda: node.query("TABLE d.runs"), "the scheduler")
    node.query("USE d", f"SET timestamp = UNIX_TIMESTAMP() - {0 if IS_CONTROL else 86420}",
               "CREATE EVENT charge ON SCHEDULE EVERY 1 MINUTE DO INSERT INTO runs VALUES ('charge')",
               "SET timestamp = DEFAULT", "CREATE EVENT last ON SCHEDULE AT NOW() + INTERVAL 2 SECOND DO INSERT INTO runs VALUES ('last')")
    wait_until(lambda: node.query("SELECT 1 FROM d.runs WHERE name = 'last'"), "the later event")
    run_count = len(node.query("SELECT 1 FROM d.runs WHERE name = 'charge'"))
    expect(run_count <= 1, f"an event with an interval of one minute ran {run_count} times")


run_scenario(check_scenario)
