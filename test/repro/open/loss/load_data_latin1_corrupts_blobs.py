r"""SQL-1: LOAD DATA LOCAL stores the bytes of a binary column unchanged.

Trigger: the file's character set has one byte for each character. That is the default in a latin1 database, which every database
created with the defaults of MySQL 5.7 is. A BLOB, BINARY or VARBINARY field has a byte above 0x7F. Control: CHARACTER SET binary.
Expected: MySQL stores the bytes of the file.
Actual: each such byte is stored as its two or three UTF-8 bytes, without a warning. A BINARY(n) value is then also truncated.
Cause (proven by reading): internal/sql/engine/load.go:136 converts every field to utf8mb4, whatever its column.
"""
import pymysql

from harness import DIRECTORY, IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

CSV = """FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '"' """
# Columns, clauses, file, and the clauses and file of the control.
CASES = [
    ("id INT, b BLOB", "", b"1\t\x89PNG\xff\xd8\n", "CHARACTER SET binary", b"1\t\x89PNG\xff\xd8\n"),
    ("id BINARY(4) PRIMARY KEY", "", b"\xa0\xb0\xc0\x01\n\xa0\xb0\xc0\x02\n", "CHARACTER SET binary", b"\xa0\xb0\xc0\x01\n\xa0\xb0\xc0\x02\n"),
]


def load(server: Server, columns: str, clauses: str, content: bytes) -> object:
    """Returns the loaded rows or the error number."""
    path = DIRECTORY / "input.csv"
    path.write_bytes(content)
    with server.connect(local_infile=True, conv={}) as connection:
        query(connection, "SET GLOBAL local_infile = 1", "SET timestamp = 1700000000, time_zone = '+00:00'", "DROP DATABASE IF EXISTS d",
              "CREATE DATABASE d CHARSET latin1", "USE d", f"CREATE TABLE t ({columns})")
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
