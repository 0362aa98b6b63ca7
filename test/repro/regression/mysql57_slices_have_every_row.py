"""Large tables without key ranges, which several connections read, get every row from MySQL 5.7."""
from harness import Cluster, MySQL, expect, run_scenario

TABLES = {
    "partitioned": ("INT) PARTITION BY HASH (a) PARTITIONS 7", "NULLIF(n % 100, 3)"),
    "labels": ("ENUM('3', '', '1', 'x', 'y'), PRIMARY KEY (a, n))", "1 + n % 5"),
    "years": ("YEAR, PRIMARY KEY (a, n))", "1998 + n % 5"),
    "prefixed": ("VARCHAR(40), PRIMARY KEY (a, filler(9)))", "IF(n % 2, MD5(n), UPPER(MD5(n)))"),
}


def scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.numbers (n INT PRIMARY KEY)", "INSERT INTO d.numbers VALUES (0)",
                 *(f"INSERT INTO d.numbers SELECT n + {1 << shift} FROM d.numbers" for shift in range(13)))
    for name, (definition, expression) in TABLES.items():
        source.query(f"CREATE TABLE d.{name} (n INT, filler TEXT, a {definition}",
                     f"INSERT INTO d.{name} SELECT n, REPEAT('x', 1000), {expression} FROM d.numbers", f"ANALYZE TABLE d.{name}")
    cluster.run("migrate", "start", "--source", source.url)
    cluster.run("migrate", "wait")
    sliced = source.query("SELECT DIGEST_TEXT FROM performance_schema.events_statements_summary_by_digest WHERE DIGEST_TEXT LIKE 'SELECT%PARTITION (%'")
    expect(bool(sliced), "no query has read a single partition")
    for name in TABLES:
        query = f"SELECT COUNT(*), SUM(n) FROM d.{name}"
        expected, actual = source.query(query), cluster.get_leader().query(query)
        expect(actual == expected, f"{name}: expected {expected}, actual {actual}")


run_scenario(scenario)
