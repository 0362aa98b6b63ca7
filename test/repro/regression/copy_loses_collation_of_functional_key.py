"""SHOW CREATE TABLE omits the collation and the scale of a unique functional key. Each way to copy a table must keep it: a load from MySQL or
from a dump, the stream, and the load and the stream of a standby. Under utf8mb4_bin, 'x' and 'X' are distinct keys.

Control: the rows are distinct in every collation.
"""
from fixtures import make_dump
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

EMPTY_QUERY = "SELECT 0 id, '' s FROM DUAL WHERE FALSE"
VALUES = ["x", "y" if IS_CONTROL else "X"]


def create_table(server, name: str, query: str = "") -> None:
    server.query("SET NAMES utf8mb4 COLLATE utf8mb4_bin", "SET div_precision_increment = 6",
                 f"CREATE TABLE d.{name} (id INT PRIMARY KEY, s VARCHAR(9), UNIQUE KEY {'k' * 64} ((CAST(s AS CHAR(9)))), UNIQUE KEY q ((id / 3))) {query}",
                 f"INSERT INTO d.{name} VALUES (1, '{VALUES[0]}'), (2, '{VALUES[1]}')")


def require_rows(cluster: Cluster, *names: str) -> None:
    cluster.run("migrate", "wait")
    cluster.run("migrate", "verify")
    for name in names:
        actual = [value for value, in cluster.nodes[0].query(f"SELECT s FROM d.{name} ORDER BY id")]
        expect(actual == VALUES, f"{name}: expected {VALUES}, actual {actual}")
        types = cluster.nodes[0].query("SELECT IFNULL(COLLATION_NAME, COLUMN_TYPE) FROM information_schema.TRANSLOAD_KEY_TYPES "
                                       f"WHERE TABLE_NAME = '{name}' ORDER BY COLUMN_NAME")
        expect(types == [("utf8mb4_bin",), ("decimal(65,6)",)], f"{name} has the key types {types}")


def check_scenario() -> None:
    # MySQL 8.0.21 has other names for its hidden columns.
    source, old_source = MySQL(["div_precision_increment=6"]), MySQL([], "MYSQL80_PREFIX")
    cluster, standby = Cluster(1), Cluster(1)
    for server in source, old_source:
        server.query("CREATE DATABASE d")
        create_table(server, "loaded")
    for origin, flags in (source, ["--dump", make_dump(source, "--databases", "d")]), (old_source, []):
        copy = Cluster(1)
        copy.follow(origin, *flags)
        require_rows(copy, "loaded")
        copy.nodes[0].kill()
    cluster.follow(source)
    create_table(source, "streamed")
    create_table(source, "generated_definition", EMPTY_QUERY)
    require_rows(cluster, "loaded", "streamed", "generated_definition")
    cluster.run("migrate", "cutover")
    cluster.run("migrate", "finish")
    standby.follow(cluster.nodes[0])
    create_table(cluster.nodes[0], "selected", EMPTY_QUERY)
    require_rows(standby, "loaded", "streamed", "selected")


run_scenario(check_scenario)
