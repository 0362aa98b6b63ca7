"""An assigned character_set_database, and user variables with invalid text, move through a cutover and a rollback."""
import pymysql

from harness import PASSWORD, Cluster, MySQL, expect, query, run_scenario

CASES = [
    (["SET character_set_database = latin1"], "SELECT @@character_set_database"),
    ([b"SET @id = '\x11\xee\x9c\xff'"], "SELECT HEX(@id)"),
    ([b"SET @id = '\xf0''\xe2\\\\\\0; DO 1'"], "SELECT HEX(@id), COLLATION(@id), @@sql_mode, @@character_set_client"),
    (["SET NAMES utf8", "SET @comment = 'ok 😀'"], "SELECT HEX(@comment)"),
]


def scenario() -> None:
    source, cluster, sessions, problems = MySQL(["character_set_server=utf8mb4"]), Cluster(), [], []
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'",
                 "GRANT ALL ON d.* TO app", "GRANT SESSION_VARIABLES_ADMIN ON *.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    for setup, read in CASES:
        connection = cluster.get_leader().connect(user="app", database="d")
        sessions.append((connection, read, query(connection, *setup, read)))
    for command in "cutover", "rollback":
        cluster.run("migrate", command)
        for connection, read, expected in sessions:
            try:
                actual = query(connection, read)
            except pymysql.MySQLError as error:
                actual = error.args
            if actual != expected:
                problems.append(f"after the {command}, {read} gives {actual} instead of {expected}")
    expect(not problems, "\n".join(problems))


run_scenario(scenario)
