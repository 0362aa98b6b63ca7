"""The old source computes stored generated columns again. A rollback must not succeed while it has other values, and its remedy must work.

So that the values differ whatever the functions compute, the source gets another expression without a binlog event.
"""
from harness import Cluster, MySQL, expect, run_scenario

READ = "SELECT * FROM d.t ORDER BY a"


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (a INT PRIMARY KEY, g DOUBLE AS (SQRT(a)) STORED)",
                 "CREATE TABLE d.keyless (a INT, g DOUBLE AS (SQRT(a)) STORED)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    for table, key in (("t", "row (a=4) of `d`.`t`"), ("keyless", "`d`.`keyless`")):
        # This expression has the same value only for a = 9.
        source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "ALTER SCHEMA d READ ONLY = 0",
                     f"ALTER TABLE d.{table} MODIFY g DOUBLE AS (a - 6) STORED", "SET GLOBAL super_read_only = ON")
        node.query(f"INSERT INTO d.{table} (a) VALUES (9), (4)")
        result = cluster.run("migrate", "rollback", check=False)
        expect(result.returncode != 0 and key in result.stderr, f"expected a refusal with {key}, actual {result.stderr!r}")
        node.query(f"ALTER TABLE d.{table} MODIFY g DOUBLE")
        cluster.run("migrate", "resend", "--tables", f"d.{table}")
    expected = node.query(READ)
    cluster.run("migrate", "rollback")
    expect(source.query(READ) == expected, f"expected {expected}, actual {source.query(READ)}")


run_scenario(check_scenario)
