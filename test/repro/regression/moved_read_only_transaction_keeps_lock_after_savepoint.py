"""A READ ONLY transaction on a follower moves to the leader. ROLLBACK TO then keeps the metadata lock of a read after the savepoint.

Control: the transaction runs on the leader.
"""
import pymysql
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario


def get_ddl_error(server: Server) -> int:
    server.query("CREATE DATABASE d", "CREATE TABLE d.a (n INT)", "CREATE TABLE d.b (n INT)")
    with server.connect(database="d") as reader:
        query(reader, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "START TRANSACTION READ ONLY", "SAVEPOINT s", "TABLE a",
              "SELECT GET_LOCK('report', 0)", "ROLLBACK TO s")
        try:
            server.query("SET lock_wait_timeout = 2", "ALTER TABLE d.a ADD m INT")
        except pymysql.MySQLError as error:
            return error.args[0]
    return 0


def check_scenario() -> None:
    cluster = Cluster()
    expected, actual = get_ddl_error(MySQL()), get_ddl_error(cluster.get_leader() if IS_CONTROL else cluster.get_followers()[0])
    expect(actual == expected, f"ALTER gives {actual} in the cluster, {expected} in MySQL")


run_scenario(check_scenario)
