"""BINLOG-1: a replica gets the cluster's rows.

Trigger: two transactions insert into a keyless table and commit in the other order. Then the table gets an AUTO_INCREMENT key.
Expected: equal ids. Actual: the replica has them swapped.
Control: the transactions do not overlap.
Cause: each server numbers the rows in the order of its own inserts.
"""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario, wait_until


def scenario() -> None:
    replica, node = MySQL(), Cluster(1).nodes[0]
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {node.port}, SOURCE_USER = 'root', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_SSL = 1, SOURCE_AUTO_POSITION = 1", "SET GLOBAL replica_parallel_workers = 1", "START REPLICA")
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (n INT)")
    with node.connect(autocommit=IS_CONTROL) as first:
        query(first, "INSERT INTO d.t VALUES (1)")
        node.query("INSERT INTO d.t VALUES (2)")
        first.commit()
    statement = "SELECT id, n FROM d.t ORDER BY id"
    expected = node.query("ALTER TABLE d.t ADD id INT AUTO_INCREMENT PRIMARY KEY", statement)
    actual = wait_until(lambda: replica.query(statement), "the new column")
    expect(actual == expected, f"the cluster has {expected}, and the replica {actual}")


run_scenario(scenario)
