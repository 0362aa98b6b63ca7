"""While the cluster follows its source, a locking read is not older than an earlier plain read of its transaction."""
from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until

READ = "SELECT n FROM d.t WHERE id = 2"


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 0), (2, 0)")
    cluster.follow(source)
    node = cluster.get_leader()
    connection = node.connect()
    query(connection, "BEGIN", "DO 0" if IS_CONTROL else "SELECT n FROM d.t WHERE id = 1 FOR SHARE")
    source.query("UPDATE d.t SET n = 1 WHERE id = 2")
    wait_until(lambda: node.query(READ) == [(1,)], "the update on the cluster")
    plain_rows, locked_rows = query(connection, READ), query(connection, READ + " FOR SHARE")
    expect(locked_rows >= plain_rows, f"a plain read returned {plain_rows}, and the next FOR SHARE {locked_rows}")


run_scenario(scenario)
