"""CUT-8: a latin1 event with a non-ASCII definer keeps it through a cutover and rollback.
"""
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

DEFINER_QUERY = "SELECT DEFINER FROM information_schema.EVENTS"


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.runs (id SERIAL)", "CREATE USER 'josé'@'%'", "GRANT ALL ON d.* TO 'josé'@'%'")
    source.query("CREATE DEFINER='josé'@'%' EVENT d.e ON SCHEDULE EVERY 1 SECOND DO INSERT INTO d.runs VALUES ()",
                 charset="utf8mb4" if IS_CONTROL else "latin1")
    expected = source.query(DEFINER_QUERY)
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    print("definer on the cluster:", cluster.nodes[0].query(DEFINER_QUERY))
    cluster.run("migrate", "rollback")
    source.query("DELETE FROM d.runs")
    time.sleep(3)
    actual, run_count = source.query(DEFINER_QUERY), len(source.query("TABLE d.runs"))
    expect(actual == expected, f"the source's definer changed from {expected} to {actual}; {run_count} runs in 3 s")


run_scenario(scenario)
