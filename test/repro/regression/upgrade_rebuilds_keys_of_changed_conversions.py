"""After an upgrade from 96ea947, indexes keep keys that this release computes differently, and queries use them.

The changes are the 64th member of a SET, U+FFFF in a comparison, a backslash converted to sjis, and the table's collation in REGEXP_LIKE and GREATEST.

Control: this release writes the rows.
"""
import pymysql
from fixtures import CURRENT_RELEASE, open_cluster
from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until

SET_TYPE = "SET(" + ",".join(f"'m{number}'" for number in range(1, 65)) + ")"
# Each case has a column type, a value, an expression, its type and table options.
CASES = [
    (SET_TYPE, "'m64'", "SIGN(x)", "INT", ""),
    ("VARCHAR(9)", "'a\uffff'", "x = 'a'", "INT", "COLLATE utf8mb4_unicode_ci"),
    ("VARCHAR(9)", r"'a\\b'", "HEX(CONVERT(x USING sjis))", "VARCHAR(40)", ""),
    ("INT", "10", "REGEXP_LIKE(HEX(x), 'a')", "INT", "COLLATE utf8mb4_bin"),
    ("INT", "255", "GREATEST(HEX(x), 'b')", "VARCHAR(20)", "COLLATE utf8mb4_general_ci"),
]


def create_tables(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", f"CREATE TABLE d.flags (x {SET_TYPE}, KEY ((SIGN(x))))", "INSERT INTO d.flags VALUES ('m64')")
    for index, (column_type, value, expression, result_type, options) in enumerate(CASES):
        node.query(f"CREATE TABLE d.t{index} (x {column_type}, v {result_type} AS ({expression}), UNIQUE (v)) {options}", f"INSERT INTO d.t{index} (x) VALUES ({value})")


def check_scenario() -> None:
    node, failures = open_cluster("conversion-keys", CURRENT_RELEASE if IS_CONTROL else "96ea947", create_tables).nodes[0], []
    if not IS_CONTROL:
        try:
            wait_until(lambda: node.log_path.read_text().count("rebuilt the indexes") > len(CASES), "the rebuild of each table", 30)
        except TimeoutError as error:
            failures.append(str(error))
    statement = "SELECT COUNT(*) FROM d.flags WHERE SIGN(x) = -1"
    if node.query("SELECT SIGN(x) FROM d.flags") == [(-1,)] and node.query(statement) != [(1,)]:
        failures.append(f"{statement} misses the row")
    for index, (_, value, expression, _, _) in enumerate(CASES):
        try:
            node.query(f"INSERT INTO d.t{index} (x) VALUES ({value})")
            failures.append(f"the unique index on {expression} accepted a second equal row")
        except pymysql.IntegrityError:
            pass
    expect(not failures, "; ".join(failures))


run_scenario(check_scenario)
