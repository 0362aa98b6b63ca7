"""A table from CREATE TABLE ... SELECT in the mode ANSI is migrated. The binlog lacks its options and, on 8.0.21, START TRANSACTION."""
from harness import Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    for prefix_variable in "MYSQL80_PREFIX", "MYSQL_PREFIX":
        source, cluster = MySQL(prefix_variable=prefix_variable), Cluster(1)
        source.query("CREATE DATABASE d CHARSET latin1")
        cluster.follow(source)
        source.query("SET sql_mode = 'ANSI'", "CREATE TABLE d.filled (letter CHAR(1)) CHARSET latin2 SELECT 'ř' letter",
                     "CREATE TABLE d.unfilled SELECT 'a' letter FROM DUAL WHERE FALSE")
        result = cluster.run("migrate", "cutover", "--no-reverse-stream", check=False)
        expect(result.returncode == 0, result.stderr)
        rows = cluster.nodes[0].query("TABLE d.unfilled", "TABLE d.filled")
        expect(rows == [("ř",)], f"expected 'ř', actual {rows}")


run_scenario(scenario)
