"""On a follower too, a procedure's START TRANSACTION inherits READ ONLY from the open transaction."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    cluster, mysql = Cluster(flags=["--election-timeout=2s"]), MySQL()
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    for server in mysql, leader:
        server.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)",
                     "CREATE PROCEDURE d.insert_row() BEGIN START TRANSACTION; INSERT INTO d.t VALUES (1); COMMIT; END")
    outcomes = {}
    for name, server in ("MySQL", mysql), ("leader", leader), ("follower", follower):
        error_number = 0
        try:
            server.query("DELETE FROM d.t", "START TRANSACTION" if IS_CONTROL else "START TRANSACTION READ ONLY", "CALL d.insert_row()")
        except pymysql.MySQLError as error:
            error_number = error.args[0]
        outcomes[name] = error_number, server.query("SELECT id FROM d.t")
    expect(outcomes["MySQL"] == outcomes["leader"] == outcomes["follower"], f"(error number, rows): {outcomes}")


run_scenario(scenario)
