"""SEC-1: a dropped account reads nothing through a new connection to a partitioned follower, and a replaced password writes nothing when the partition ends."""
import threading

import pymysql

from harness import PASSWORD, Cluster, expect, query, run_scenario


def expect_refusal(connection: pymysql.Connection, statement: str) -> None:
    try:
        expect(False, f"an outdated login ran {statement} and got {query(connection, statement)}")
    except pymysql.MySQLError as error:
        expect(error.args[0] in (1045, 1290), f"{statement} gives {error}")


def scenario() -> None:
    cluster = Cluster(with_links=True)
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)",
                 f"CREATE USER dropped IDENTIFIED BY '{PASSWORD}', altered IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT, INSERT, PROCESS ON *.* TO dropped, altered")
    follower.query("SELECT * FROM d.t")
    cluster.isolate(follower)
    leader.query("DROP USER dropped", "ALTER USER altered IDENTIFIED BY 'replacement'")
    dropped, altered = follower.connect(user="dropped"), follower.connect(user="altered")
    expect_refusal(dropped, "SHOW FULL PROCESSLIST")
    query(dropped, "SET transload_read_consistency = 'local'")
    expect_refusal(dropped, "SELECT * FROM d.t")
    threading.Timer(1, cluster.heal).start()
    expect_refusal(altered, "INSERT INTO d.t VALUES (2)")


run_scenario(scenario)
