"""SQL-1: LOAD DATA LOCAL stores MySQL's rows for seeded random files, formats and destinations."""
import random

import pymysql

from harness import DIRECTORY, Cluster, MySQL, expect, query, run_scenario

PATH = DIRECTORY / "rows.csv"
PIECES = [b"a", b"7", b",", b",", b'"', b'"', b"\n", b"\n", b"\r\n", b"\\", b"\\N", b"NULL", b">", "\N{LATIN SMALL LETTER E WITH ACUTE}".encode()]
CLAUSES = [
    ["", "CHARACTER SET latin1", "CHARACTER SET binary"],
    ["FIELDS TERMINATED BY ','"],
    ["", """ENCLOSED BY '"' """, """ENCLOSED BY '"' """],
    ["", "", "ESCAPED BY ''", """ESCAPED BY '"' """],
    ["", "", "LINES TERMINATED BY 0x0d0a", "LINES STARTING BY '>'"],
    ["", "IGNORE 1 LINES"],
    ["", "(s, b)", "(s, @v) SET b = @v, s = NULLIF(s, 'a')", "(s, b) SET s = DEFAULT", "(b, @v) SET s = CONCAT(LENGTH(b), HEX(@v))"],
]


def load_file(connection: pymysql.Connection, sql_mode: str, statement: str) -> list[tuple] | int:
    try:
        return query(connection, "ROLLBACK", "BEGIN", f"SET sql_mode = {sql_mode}", statement, "SELECT HEX(s), HEX(b), g, e FROM t ORDER BY 1, 2, 4")
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    node = Cluster(1).get_leader()
    node.query("SET GLOBAL local_infile = ON")
    connections = [server.connect(local_infile=True) for server in (MySQL(["local_infile=ON"]), node)]
    for connection in connections:
        query(connection, "CREATE DATABASE d CHARSET utf8mb4", "USE d",
              "CREATE TABLE t (s VARCHAR(200) DEFAULT 'none', b BLOB, g INT AS (LENGTH(s)) STORED, e ENUM('b', 'a') NOT NULL)")
    generator = random.Random(1)
    for index in range(600):
        content = b"".join(generator.choices(PIECES, k=generator.randrange(25)))
        PATH.write_bytes(content)
        statement = f"LOAD DATA LOCAL INFILE '{PATH}' INTO TABLE t " + " ".join(map(generator.choice, CLAUSES))
        # MySQL would read a variable in the character set of its earlier value.
        statement = statement.replace("@v", f"@v{index}")
        sql_mode = generator.choice(["DEFAULT", "DEFAULT", "'NO_BACKSLASH_ESCAPES'"])
        expected, actual = (load_file(connection, sql_mode, statement) for connection in connections)
        expect(expected == actual, f"{statement} of {content} with sql_mode={sql_mode}: MySQL {expected}, Transload {actual}")


run_scenario(scenario)
