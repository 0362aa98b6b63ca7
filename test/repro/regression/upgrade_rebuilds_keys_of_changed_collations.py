"""Keys that release 96ea947 has stored are rebuilt: those with U+FFFF, and those of an expression that depends on its table's collation.

A check that only that release accepts keeps working. Control: the current release writes the rows.
"""
import pymysql

from fixtures import CURRENT_RELEASE, open_cluster
from harness import IS_CONTROL, expect, run_scenario, wait_until

SETUP = [
    "CREATE DATABASE d COLLATE utf8mb4_unicode_ci", "USE d",
    "CREATE TABLE parent (name VARCHAR(9) PRIMARY KEY, n INT, KEY (n))", "INSERT INTO parent VALUES ('a\uffff', 1), ('ab', 2), ('b', 3)",
    "CREATE TABLE child (id INT PRIMARY KEY, name VARCHAR(9), FOREIGN KEY (name) REFERENCES parent (name) ON DELETE CASCADE)",
    "INSERT INTO child VALUES (1, 'a\uffff'), (2, 'ab')",
    "CREATE TABLE keyless (name VARCHAR(9), KEY (name))", "INSERT INTO keyless VALUES ('b\uffff'), ('ba')",
    "CREATE TABLE tokens (id INT PRIMARY KEY, is_lower INT AS (HEX(id) = 'a'), KEY (is_lower), KEY ((HEX(id) = 'b'))) COLLATE utf8mb4_bin",
    "INSERT INTO tokens (id) VALUES (10), (11)",
    "CREATE TABLE deliveries (day DATE" + ("" if IS_CONTROL else ", CHECK (DAYNAME(day) <> 'Sunday')") + ")",
]
EXPECTED_ROWS = {
    "SELECT n FROM parent ORDER BY name": [(2,), (1,), (3,)],
    "SELECT p.n FROM child c JOIN parent p USING (name) WHERE c.name = 'a\uffff'": [(1,)],
    "SELECT name FROM keyless FORCE INDEX (name) WHERE name > 'bz'": [("b\uffff",)],
    "SELECT id FROM tokens FORCE INDEX (is_lower) WHERE is_lower = 0 ORDER BY id": [(10,), (11,)],
}


def check_scenario() -> None:
    cluster = open_cluster("collation-keys", CURRENT_RELEASE if IS_CONTROL else "96ea947", lambda writer: writer.nodes[0].query(*SETUP))

    def get_rows() -> dict:
        return {statement: cluster.nodes[0].query(statement, database="d") for statement in EXPECTED_ROWS}

    try:
        wait_until(lambda: get_rows() == EXPECTED_ROWS, "the rebuild")
    except TimeoutError:
        expect(False, f"rows: expected {EXPECTED_ROWS!a}, actual {get_rows()!a}")
    leader = cluster.get_leader()
    rows = leader.query("DELETE FROM parent WHERE n = 1", "INSERT INTO deliveries VALUES ('2024-03-05')", "SELECT id FROM child", database="d")
    expect(rows == [(2,)], f"children: expected only 2, actual {rows}")
    try:
        leader.query("INSERT INTO d.deliveries VALUES ('2024-03-03')")
        expect(IS_CONTROL, "the check accepted a Sunday")
    except pymysql.MySQLError as error:
        expect(error.args[0] == 3819, f"the insert of a Sunday failed with {error}")


run_scenario(check_scenario)
