"""A migration from MySQL 5.7 that release 637b8e9 began cuts over, and its definitions then have the source's collation of utf8mb4."""
from fixtures import open_migration
from harness import Cluster, MySQL, expect, run_scenario

COMPARISON = "CONVERT(name USING utf8mb4) = 'a'"


def follow_source(cluster: Cluster, source: MySQL) -> None:
    source.query("CREATE DATABASE d", "USE d", f"CREATE TABLE compared (name VARCHAR(9) PRIMARY KEY, is_equal INT AS ({COMPARISON}) STORED)",
                 "CREATE TABLE converted (id INT PRIMARY KEY, label CHAR(11) AS (CAST(id AS CHAR CHARSET utf8mb4)))",
                 f"CREATE PROCEDURE report() SELECT is_equal, {COMPARISON} FROM compared")
    cluster.follow(source)


def scenario() -> None:
    cluster, _ = open_migration("mysql57-generated-columns", "637b8e9", follow_source, is_mysql57=True)
    node = cluster.nodes[0]
    cutover = "migrate", "cutover", "--source-restarts-read-only"
    message = cluster.run(*cutover, check=False).stderr
    expect("--tables d.compared" in message and "converted" not in message and "report" not in message, f"the first cutover printed {message!r}")
    cluster.run("migrate", "recopy", "--tables", "d.compared")
    cluster.run("migrate", "wait")
    cluster.run(*cutover)
    rows = node.query("INSERT INTO d.compared (name) VALUES ('a ')", "CALL d.report()")
    expect(rows == [(1, 1)], f"(column, expression) = {rows}")


run_scenario(scenario)
