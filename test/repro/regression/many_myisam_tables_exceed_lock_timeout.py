"""The load created two temporary tables for each MyISAM table while all were locked. With many tables, that exceeded the 900 ms of the lock.

This script counts statements instead of time. Control: one table.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

TABLE_COUNT = 1 if IS_CONTROL else 3


def check_scenario() -> None:
    source, cluster = MySQL(["general_log=ON", "log_output=TABLE"]), Cluster(1)
    source.query("CREATE DATABASE d", *(f"CREATE TABLE d.t{index} (id INT PRIMARY KEY) ENGINE=MyISAM" for index in range(TABLE_COUNT)))
    source.query(*(f"INSERT INTO d.t{index} VALUES ({index})" for index in range(TABLE_COUNT)))
    cluster.follow(source)
    cluster.run("migrate", "verify")
    locked_counts = {}
    statements = source.query("SELECT thread_id, CONVERT(LEFT(argument, 200) USING latin1) FROM mysql.general_log")
    expect(any(statement.startswith("CREATE TEMPORARY") for _, statement in statements), "the general log has no copy")
    for thread_id, statement in statements:
        if statement.startswith(("LOCK TABLES", "UNLOCK TABLES")):
            locked_counts[thread_id] = statement.count(" READ")
        expect(locked_counts.get(thread_id, 0) <= 1 or not statement.startswith(("CREATE", "ALTER", "DROP")), f"under the lock on all tables: {statement}")


run_scenario(check_scenario)
