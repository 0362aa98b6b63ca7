"""CUT-8: while the old source follows, the cluster refuses the rows that InnoDB or MEMORY cannot store there, and no others."""

import bisect

import pymysql

from harness import Cluster, MySQL, Server, expect, run_scenario

# Each case is the type of the columns, their count, the length of their values, and the row format.
ROW_CASES = [("VARCHAR(255)", 31, 255, "DYNAMIC"), ("TEXT", 193, 40, "DYNAMIC"), ("TEXT", 10, 900, "COMPACT"), ("TEXT", 10, 900, "REDUNDANT")]
MEMORY_CASES = ["text VARCHAR(16000), PRIMARY KEY (id)", "text CHAR(200), KEY (id) USING BTREE, UNIQUE (id, text)"]


def is_refused(server: Server, statement: str, error_number: int) -> bool:
    try:
        server.query(statement)
        return False
    except pymysql.MySQLError as error:
        expect(error.args[0] == error_number, f"unexpected error {error}")
        return True


def find_length_limit(server: Server, index: int) -> int:
    """Returns the shortest value of the last column that makes the row too large."""
    _, count, length, _ = ROW_CASES[index]
    values = f"REPEAT('a', {length}), " * count
    return bisect.bisect(range(256), False, key=lambda size: is_refused(server, f"REPLACE INTO d.rows{index} VALUES (1, {values} REPEAT('a', {size}))", 1118))


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d CHARSET latin1")
    for index, (column_type, count, _, row_format) in enumerate(ROW_CASES):
        columns = "".join(f"c{number} {column_type}, " for number in range(count))
        source.query("SET innodb_strict_mode = OFF", f"CREATE TABLE d.rows{index} (id INT PRIMARY KEY, {columns} last VARCHAR(255)) ROW_FORMAT = {row_format}")
    for index, definition in enumerate(MEMORY_CASES):
        source.query(f"CREATE TABLE d.memory{index} (id INT AUTO_INCREMENT, {definition}) ENGINE = MEMORY")
    expected = [find_length_limit(source, index) for index in range(len(ROW_CASES))]
    assert all(0 < limit < 256 for limit in expected), expected
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    actual = [find_length_limit(node, index) for index in range(len(ROW_CASES))]
    expect(actual == expected, f"the cluster refuses values from the lengths {actual} on, and MySQL from {expected}")
    for index in range(len(MEMORY_CASES)):
        for row_count in 10000, 1000, 100, 10, 1:
            statement = f"INSERT INTO d.memory{index} (text) VALUES " + ", ".join(["('a')"] * row_count)
            expect(any(is_refused(node, statement, 1114) for _ in range(11)), f"memory{index} has no limit")
    cluster.run("migrate", "rollback")
    for index in range(len(MEMORY_CASES)):
        [(expected,)], [(actual,)] = (server.query(f"SELECT COUNT(*) FROM d.memory{index}") for server in (node, source))
        expect(actual == expected, f"the source has {actual} of {expected} rows")
        statement = f"INSERT INTO d.memory{index} (text) VALUES " + ", ".join(["('a')"] * (expected // 10))
        expect(is_refused(source, statement, 1114), f"the limit of {expected} rows is more than 10% too low")


run_scenario(scenario)
