"""The stream repeats the ON UPDATE and the hidden default that ALTER TABLE gives a first TIMESTAMP NOT NULL, although the binlog omits their cause.

Trigger: the ALTER TABLE runs with explicit_defaults_for_timestamp=OFF. Control: with ON.
The load keeps a hidden default too, although SHOW CREATE TABLE omits it.
"""

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def create_and_alter(source: Server, table: str, has_explicit_defaults: bool) -> None:
    source.query(f"CREATE TABLE {table} (id INT PRIMARY KEY, at TIMESTAMP NOT NULL)", f"SET explicit_defaults_for_timestamp = {has_explicit_defaults}",
                 f"ALTER TABLE {table} ADD n INT", database="d")


def has_hidden_default(server: Server, table: str) -> bool:
    return server.query("BEGIN", f"INSERT IGNORE {table} (id) VALUES (1)", f"SELECT YEAR(at) > 0 FROM {table}", database="d") == [(1,)]


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d")
    create_and_alter(source, "loaded", False)
    cluster.follow(source)
    create_and_alter(source, "promoted", IS_CONTROL)
    create_and_alter(source, "unchanged", True)
    expected = [has_hidden_default(source, table) for table in ("promoted", "unchanged", "loaded")]
    cutover = cluster.run("migrate", "cutover", check=False)
    expect(cutover.returncode == 0, cutover.stderr)
    actual = [has_hidden_default(cluster.nodes[0], table) for table in ("promoted", "unchanged", "loaded")]
    expect(actual == expected == [not IS_CONTROL, False, True], f"hidden defaults: expected {expected}, actual {actual}")


run_scenario(check_scenario)
