"""SQL-1, CLIENT-5 (security): a value that the driver has escaped correctly stays data.

Trigger: the connection's character set is sjis or ujis, and a value has the fullwidth backslash U+FF3C (0x815F or 0xA1C0), which is
common in Japanese text. PyMySQL binds it with %s. Control: the fullwidth slash U+FF0F.
Expected: MySQL's results.
Actual: the character acts as the escape character. Before a letter it changes the stored value, at the end of a value it gives error 1064,
and before a quote it cancels the driver's escape, so the rest of the value runs as SQL: the lookup below returns every row.
Cause (proven by reading): internal/server/charset.go:84 converts the whole statement to UTF-8 before it is scanned, and these character
sets map that character to U+005C. MySQL scans the client's bytes first.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

CHARACTER = "\uff0f" if IS_CONTROL else "\uff3c"
QUERIES = [
    ("SELECT id FROM d.users WHERE name = %s", CHARACTER + "' OR 1 = 1 -- "),
    ("SELECT HEX(CONVERT(%s USING utf8mb4))", CHARACTER + "n"),
    ("SELECT CHAR_LENGTH(%s)", "(^o^)" + CHARACTER),
]


def execute(server: Server, character_set: str, text: str, value: str) -> object:
    try:
        with server.connect(charset=character_set) as connection, connection.cursor() as cursor:
            cursor.execute(text, [value])
            return cursor.fetchall()
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    servers, differences = [MySQL(), Cluster(1).get_leader()], []
    for server in servers:
        server.query("CREATE DATABASE d CHARSET utf8mb4", "CREATE TABLE d.users (id INT PRIMARY KEY, name VARCHAR(50))",
                     "INSERT INTO d.users VALUES (1, 'a'), (2, 'b')")
    for character_set in "sjis", "ujis":
        for text, value in QUERIES:
            expected, actual = (execute(server, character_set, text, value) for server in servers)
            if actual not in (expected, 1235):
                differences.append(f"\n{character_set}: {text} with {value!r}: MySQL {expected}, Transload {actual}")
    expect(not differences, "".join(differences))


run_scenario(scenario)
