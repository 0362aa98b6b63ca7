r"""SQL-1: LOAD DATA LOCAL loads the rows that MySQL loads.

Trigger: a CSV file with Windows line ends (CRLF) and a quoted header, loaded with ENCLOSED BY '"' IGNORE 1 LINES and the default
LINES TERMINATED BY '\n'. Also a quoted last field for which the table has no column, and IGNORE with STARTING BY.
Control: the same files with LF line ends, and a header that has the prefix.
Expected: MySQL skips a header, and the surplus fields of a line, up to the next line terminator without regard to quotes, and loads every row.
Actual: the statement succeeds, but data rows are missing: all rows up to the next closing quote, which may be the whole file. For a
header there is no warning.
Cause (proven by reading): internal/sql/engine/load.go:104 skips lines with ReadLine, which parses enclosures and the prefix. A quote followed by
CR does not close its field (internal/sql/delimited/reader.go:136), so the skipped line extends over the following ones.
"""
import pymysql

from harness import DIRECTORY, IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

CSV = """FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '"' """
# Columns, clauses, file, and the clauses and file of the control.
CASES = [
    ("id INT, n INT", CSV + "IGNORE 1 LINES", b'"id","n"\r\n1,1\r\n2,2\r\n3,3\r\n', CSV + "IGNORE 1 LINES", b'"id","n"\n1,1\n2,2\n3,3\n'),
    ("s TEXT, n INT", CSV + "IGNORE 1 LINES", b'"s","n"\r\n"a",1\r\n"b",2\r\n', CSV + "IGNORE 1 LINES", b'"s","n"\n"a",1\n"b",2\n'),
    ("id INT, s TEXT", CSV, b'1,a,"x"\r\n2,b,"y"\r\n3,c,"z"\r\n', CSV, b'1,a,"x"\n2,b,"y"\n3,c,"z"\n'),
    ("id INT", "LINES STARTING BY '>' IGNORE 1 LINES", b"id\n>1\n>2\n", "LINES STARTING BY '>' IGNORE 1 LINES", b">id\n>1\n>2\n"),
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
