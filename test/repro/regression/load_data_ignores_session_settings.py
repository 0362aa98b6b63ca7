"""SQL-1: LOAD DATA LOCAL follows NO_BACKSLASH_ESCAPES and the database's collation."""
import pymysql

from harness import DIRECTORY, IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

CSV = """FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '"' """
# Columns, clauses, file, and the clauses and file of the control.
CASES = [
    ("id INT, path TEXT", CSV, b"1,C:\\new\n2,D:\\\n3,x\n", CSV + "ESCAPED BY ''", b"1,C:\\new\n2,D:\\\n3,x\n"),
    ("s TEXT", "(@s) SET s = NULLIF(@s, '')", b" \n", "(@s) SET s = NULLIF(@s COLLATE utf8mb4_general_ci, '')", b" \n"),
]


def load(server: Server, columns: str, clauses: str, content: bytes) -> object:
    """Returns the loaded rows or the error number."""
    path = DIRECTORY / "input.csv"
    path.write_bytes(content)
    with server.connect(local_infile=True, conv={}) as connection:
        query(connection, "SET GLOBAL local_infile = 1", "SET sql_mode = 'NO_BACKSLASH_ESCAPES'", "DROP DATABASE IF EXISTS d",
              "CREATE DATABASE d CHARSET utf8mb4 COLLATE utf8mb4_general_ci", "USE d", f"CREATE TABLE t ({columns})")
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
