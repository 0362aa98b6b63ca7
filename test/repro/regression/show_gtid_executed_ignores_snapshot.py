"""SHOW VARIABLES gives the gtid_executed of the open snapshot."""
from harness import IS_CONTROL, Cluster, expect, query, run_scenario


def scenario() -> None:
    node = Cluster(1).get_leader()
    reader = node.connect()
    [(expected,)] = node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "SELECT @@global.gtid_executed")
    query(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
    node.query("INSERT INTO d.t VALUES (1)")
    actual = query(reader, "SELECT @@global.gtid_executed" if IS_CONTROL else "SHOW GLOBAL VARIABLES LIKE 'gtid_executed'")[0][-1]
    expect(actual == expected, f"the snapshot has {expected} and the rows {query(reader, 'SELECT id FROM d.t')}, but the variable is {actual}")


run_scenario(scenario)
