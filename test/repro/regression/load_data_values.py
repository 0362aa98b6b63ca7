"""SQL-1: LOAD DATA LOCAL stores MySQL's values for NULLs, missing fields, quotes, SET and generated columns."""
import pymysql

from harness import DIRECTORY, IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

CSV = """FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '"' """
# Columns, clauses, file, and the clauses and file of the control.
CASES = [
    ("id INT, s TEXT", CSV, b'"1","\\N"\n', CSV, b'"1",\\N\n'),
    ("id INT, s CHAR(1) DEFAULT 'd', n INT NOT NULL DEFAULT 7", CSV, b"1\n", CSV, b"1,a,2\n"),
    ("t TIMESTAMP NOT NULL DEFAULT CURRENT_TIMESTAMP, e ENUM('a') NOT NULL", CSV, b"\\N,\\N\n", CSV, b"2024-01-01,a\n"),
    ("id INT, s TEXT", CSV + "ESCAPED BY '\"'", b'1,a""b\n', CSV + "ESCAPED BY '\"'", b'1,"a""b"\n'),
    ("id INT, s TEXT", CSV, b'1,"a', CSV, b'1,"a"'),
    ("id INT, s TEXT", CSV + "(id, s) SET s = NULLIF(s, '')", b"1,\n", CSV + "(id, @s) SET s = NULLIF(@s, '')", b"1,\n"),
    ("id INT, g INT AS (id * 2) STORED", CSV, b"1,2\n", CSV + "(id, @g)", b"1,2\n"),
]


def load(server: Server, columns: str, clauses: str, content: bytes) -> object:
    """Returns the loaded rows or the error number."""
    path = DIRECTORY / "input.csv"
    path.write_bytes(content)
    with server.connect(local_infile=True, conv={}) as connection:
        query(connection, "SET GLOBAL local_infile = 1", "SET timestamp = 1700000000, time_zone = '+00:00'", "DROP DATABASE IF EXISTS d",
              "CREATE DATABASE d CHARSET utf8mb4", "USE d", f"CREATE TABLE t ({columns})")
        try:
            return query(connection, f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE t {clauses}", "SELECT * FROM t ORDER BY 1")
        except pymysql.MySQLError as error:
            return error.args[0]


def scenario() -> None:
    mysql, node = MySQL(), Cluster(1).get_leader()
    differences = []
    for columns, *inputs in CASES:
        clauses, content = inputs[2:] if IS_CONTROL else inputs[:2]
        expected, actual = load(mysql, columns, clauses, content), load(node, columns, clauses, content)
        if actual not in (expected, 1235):
            differences.append(f"\n{content} {clauses}\n  MySQL:     {expected}\n  Transload: {actual}")
    expect(not differences, f"{len(differences)} files load differently:" + "".join(differences))


run_scenario(scenario)
