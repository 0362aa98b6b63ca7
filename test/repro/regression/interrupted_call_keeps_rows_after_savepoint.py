"""A CALL that gets 1290 after a ROLLBACK TO SAVEPOINT leaves none of its rows."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source, "--databases", "d")
    connection = cluster.get_leader().connect()
    rollback = "" if IS_CONTROL else "ROLLBACK TO a;"
    query(connection, "CREATE DATABASE e", "CREATE TABLE e.t (id INT PRIMARY KEY)",
          f"CREATE PROCEDURE e.p() BEGIN {rollback} INSERT INTO e.t VALUES (50); INSERT INTO d.t VALUES (1); END",
          "BEGIN", "SAVEPOINT a", "INSERT INTO e.t VALUES (1), (2), (3)")
    try:
        query(connection, "CALL e.p()")
    except pymysql.MySQLError as error:
        rows = query(connection, "COMMIT", "SELECT id FROM e.t")
        expect(error.args[0] != 1290 or (50,) not in rows, f"CALL got 1290, and the table has {rows} after COMMIT")
    else:
        raise RuntimeError("CALL wrote to a database that follows its source")


run_scenario(scenario)
