"""A COMMIT that waits for the global read lock is not reported as 1205 with its transaction discarded."""
import threading

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario


def commit_under_read_lock(server: Server) -> None:
    server.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    writer, backup = server.connect(), server.connect()
    query(writer, f"SET innodb_lock_wait_timeout = {50 if IS_CONTROL else 1}", "BEGIN", "INSERT INTO d.t VALUES (1)")
    query(backup, "FLUSH TABLES WITH READ LOCK")
    unlock = threading.Timer(3, query, (backup, "UNLOCK TABLES"))
    unlock.start()
    answers = []
    while not answers or answers[-1] == 1205:
        try:
            query(writer, "COMMIT")
            answers.append("OK")
        except pymysql.MySQLError as error:
            answers.append(error.args[0])
    unlock.join()
    rows = server.query("SELECT * FROM d.t")
    expect(answers[-1] != "OK" or rows == [(1,)], f"COMMIT answered {answers}, but the table has the rows {rows}")


def scenario() -> None:
    commit_under_read_lock(MySQL())
    print("MySQL commits the row")
    commit_under_read_lock(Cluster().get_leader())


run_scenario(scenario)
