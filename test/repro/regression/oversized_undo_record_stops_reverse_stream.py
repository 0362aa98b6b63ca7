"""After a cutover, a change whose undo record the old source cannot store gets error 1713, and the rollback succeeds.

Trigger: changes of rows with many long indexed values. Control: only short values.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

COLUMNS = "abcdefgh"
LENGTHS = [100] if IS_CONTROL else [100, 1000, 1500, 1700, 1900, *range(1960, 2060, 5), 2500, 3072, 9000]
# The estimate is an upper bound, so it may reject these lengths although MySQL accepts them.
BORDERLINE_LENGTHS = range(1960, 2060)
STATEMENTS = ["UPDATE d.{} SET n = 1", "UPDATE d.{} SET a = REPLACE(a, 'x', 'y')", "UPDATE d.{} SET id = -id", "DELETE FROM d.{}"]
DEFINITIONS = {"stored_values": "BLOB", "virtual_values": "BLOB AS (content)"}
# Each table has a definition, and the columns that its statements assign.
OTHER_TABLES = {
    "expressions": ("v TEXT, " + ", ".join(f"KEY ((CAST(LEFT(v, {500 - i}) AS CHAR(500) CHARSET latin1)))" for i in range(24)) + ")", ["v"]),
    "short_prefixes": (", ".join(f"v{i} TEXT, KEY (v{i}(10))" for i in range(24)) + ")", [f"v{i}" for i in range(24)]),
}


def is_accepted(server: Server, statement: str, end: str) -> bool:
    try:
        server.query("BEGIN", statement, end)
    except pymysql.MySQLError as error:
        expect(error.args[0] == 1713, f"{statement}: {error}")
        return False
    return True


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d")
    for table, definition in DEFINITIONS.items():
        columns = ", ".join(f"{name} {definition}, KEY ({name}(3072))" for name in COLUMNS)
        source.query(f"CREATE TABLE d.{table} (id INT PRIMARY KEY, n INT, content BLOB, {columns})")
    for length in LENGTHS:
        source.query(f"INSERT d.stored_values SET id = {length}, " + ", ".join(f"{name} = REPEAT('x', {length})" for name in COLUMNS))
        is_accepted(source, f"INSERT d.virtual_values SET id = {length}, content = REPEAT('x', {length})", "COMMIT")
    statements = [statement.format("stored_values") for statement in STATEMENTS]
    statements += [statement.format("virtual_values").replace("a = REPLACE(a", "content = REPLACE(content") for statement in STATEMENTS]
    cases = [(f"{statement} WHERE ABS(id) = {length}", length) for length in LENGTHS for statement in statements]
    cases += [(f"INSERT d.virtual_values SET id = 10000 + {length}, content = REPEAT('x', {length})", length) for length in LENGTHS]
    for table, (definition, columns) in OTHER_TABLES.items():
        source.query(f"CREATE TABLE d.{table} (id INT PRIMARY KEY, {definition} CHARSET latin1")
        for length in [100] if IS_CONTROL else [100, 700]:
            source.query(f"INSERT d.{table} SET id = {length}, " + ", ".join(f"{name} = REPEAT('x', {length})" for name in columns))
            cases.append((f"UPDATE d.{table} SET " + ", ".join(f"{name} = REPEAT('y', {length})" for name in columns) + f" WHERE id = {length}", length))
    expected = {statement: is_accepted(source, statement, "ROLLBACK") for statement, _ in cases}
    expect(IS_CONTROL or not all(expected.values()), "MySQL accepts every statement")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    differences = []
    for statement, length in cases:
        actual = is_accepted(cluster.nodes[0], statement, "COMMIT")
        if actual != expected[statement] and (actual or length not in BORDERLINE_LENGTHS):
            differences.append(f"{statement}: accepted is {actual}")
    expect(not differences, "\n".join(differences))
    cluster.run("migrate", "rollback")


run_scenario(check_scenario)
