"""SQL-1, CLIENT-5: a _binary literal keeps its bytes.

Trigger: the connection's character set is ujis, euckr, gb2312, sjis or cp932, and a statement has _binary'...', as drivers and
mysqldump write binary values. Control: latin1.
Expected: as in MySQL, the BLOB has the bytes of the literal.
Actual: if they happen to be valid in that character set, their UTF-8 form is stored silently. Otherwise the statement gets error 1300.
Cause (proven by reading): internal/server/charset.go:72 spares literals with an introducer only in single-byte character sets.
"""
import pymysql

from harness import IS_CONTROL, Cluster, expect, run_scenario


def scenario() -> None:
    node = Cluster(1).get_leader()
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, b BLOB)")
    differences = []
    for character_set in ["latin1"] if IS_CONTROL else ["ujis", "euckr", "gb2312", "sjis", "cp932"]:
        for data in b"\xb0\xa1\xe9\xe0", b"\xff\xd8 JFIF":
            try:
                [(stored,)] = node.query(f"SET NAMES {character_set}", b"REPLACE INTO d.t VALUES (1, _binary'" + data + b"')", "SELECT b FROM d.t")
            except pymysql.MySQLError as error:
                stored = error.args[0]
            if stored not in (data, 1235):
                differences.append(f"{character_set}: {data} gave {stored}")
    expect(not differences, "; ".join(differences))


run_scenario(scenario)
