"""COMMIT of a READ ONLY transaction on a follower fails if its shared row lock on the leader cannot be confirmed (TXN-1).

The follower is cut off, so the leader may give the row to another transaction.
Control: the follower is not cut off, and COMMIT succeeds.
"""
import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario


def check_scenario() -> None:
    cluster = Cluster(3, with_links=True)
    cluster.get_leader().query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    follower = cluster.get_followers()[0]
    connection = follower.connect()
    query(connection, "START TRANSACTION READ ONLY", "TABLE d.t", "SELECT * FROM d.t FOR SHARE")
    if not IS_CONTROL:
        cluster.isolate(follower)
    failure = None
    try:
        query(connection, "COMMIT")
    except pymysql.MySQLError as error:
        failure = error
    expect((failure is None) == IS_CONTROL, f"the error of COMMIT is {failure}")


run_scenario(check_scenario)
