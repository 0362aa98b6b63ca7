"""SQL-1: a handshake with gbk gets MySQL's results or is refused.

Control: gb2312, which is supported.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

CHARACTER_SET, CHARACTER = ("gb2312", "陆") if IS_CONTROL else ("gbk", "縗")


def run_statements(server: Server) -> object:
    server.query("CREATE DATABASE d CHARSET utf8mb4", "CREATE TABLE d.users (name VARCHAR(50), token VARBINARY(50))")
    try:
        with server.connect(charset=CHARACTER_SET) as connection, connection.cursor() as cursor:
            cursor.execute("INSERT INTO d.users VALUES (%s, 'secret')", ["陆"])
            match_count = cursor.execute("SELECT 1 FROM d.users WHERE token = %s", [CHARACTER + "' OR 1 = 1 -- "])
    except pymysql.MySQLError as error:
        return error.args[0]
    return {"stored name": server.query("SELECT name FROM d.users")[0][0], "rows that match a wrong token": match_count}


def scenario() -> None:
    expected, actual = run_statements(MySQL()), run_statements(Cluster(1).get_leader())
    expect(actual in (expected, 1115, 1235), f"MySQL: {expected}; Transload: {actual}")


run_scenario(scenario)
