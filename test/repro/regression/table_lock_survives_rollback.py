"""A holder of LOCK TABLES does not overwrite what the source wrote between a rollback and a second cutover."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, balance INT)", "INSERT INTO d.t VALUES (1, 0)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node = cluster.get_leader()
    connection = node.connect()
    statements = ("BEGIN", "SELECT balance FROM d.t FOR UPDATE") if IS_CONTROL else ("LOCK TABLES d.t WRITE", "SELECT balance FROM d.t")
    balance = query(connection, *statements)[0][0]
    cluster.run("migrate", "rollback")
    source.query("UPDATE d.t SET balance = balance + 100")
    cluster.run("migrate", "cutover")
    expected = 101
    try:
        query(connection, f"UPDATE d.t SET balance = {balance + 1}", "COMMIT", "UNLOCK TABLES")
    except pymysql.MySQLError as error:
        if error.args[0] not in (1152, 1213):
            raise
        expected = 100
    actual = node.query("SELECT balance FROM d.t")[0][0]
    expect(actual == expected, f"the acknowledged increments add up to {expected}, and the balance is {actual}")


run_scenario(scenario)
