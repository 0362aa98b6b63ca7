"""SQL-1, CLIENT-5 (security): "Statement text and parameters are converted from character_set_client", or the client gets error 1235.

Trigger: a client selects gbk, big5, gb18030 or tis620 in the handshake, as `mysql --default-character-set` and PyMySQL's `charset` do.
Control: gb2312, which is supported.
Expected: MySQL's results, or a refusal like that of SET NAMES gbk.
Actual: the login succeeds and the session silently uses utf8mb4. Text is refused with error 1366, or stored as other characters where its
bytes happen to be valid UTF-8. A character whose second byte is 0x5C cancels the driver's escape of a quote, so a bound value runs as SQL.
Cause (proven by reading): internal/server/charset.go:20 treats a collation that Transload does not support like one that MySQL does not know.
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
