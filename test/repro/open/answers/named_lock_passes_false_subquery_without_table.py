"""Without a table, GET_LOCK in a condition runs although a subquery before it is false. MySQL takes no lock.

Control: the query has a table.
"""
from harness import IS_CONTROL, Cluster, expect, run_scenario


def check_scenario() -> None:
    rows = Cluster(1).nodes[0].query(
        "CREATE DATABASE d", "CREATE TABLE d.jobs (id INT PRIMARY KEY)", "INSERT INTO d.jobs VALUES (1)",
        f"SELECT 1 FROM {'d.jobs' if IS_CONTROL else 'DUAL'} WHERE (SELECT COUNT(*) FROM d.jobs) > 1 AND GET_LOCK('worker', 0)", "SELECT RELEASE_ALL_LOCKS()")
    expect(rows == [(0,)], "the session holds the lock")


run_scenario(check_scenario)
