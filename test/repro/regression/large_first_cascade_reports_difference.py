"""After a first cascade with over 4 MiB of keys, `migrate wait` returns, and a client is told that the equal child table differs from its source.

Control: the cascade is small.
"""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until

ROW_COUNT = 10 if IS_CONTROL else 2000


def check_scenario() -> None:
    source, cluster = MySQL(["cte_max_recursion_depth=10000"]), Cluster(1)
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE p (id INT PRIMARY KEY)", "INSERT INTO p VALUES (1), (2)",
                 "CREATE TABLE c (id VARBINARY(3000) PRIMARY KEY, p INT, FOREIGN KEY (p) REFERENCES p (id) ON DELETE CASCADE)",
                 f"INSERT INTO c WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < {ROW_COUNT}) SELECT RPAD(n, 3000, 'x'), 1 + (n = 0) FROM s",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT ON d.* TO app")
    cluster.follow(source)
    wait_until(lambda: not cluster.get_status()["migration"].get("unchecked_tables"), "the first comparison")
    source.query("DELETE FROM d.p WHERE id = 1")
    cluster.run("migrate", "wait")
    try:
        rows = cluster.nodes[0].query("SELECT p FROM d.c", user="app")
    except pymysql.MySQLError as error:
        rows = error
    expect(rows == [(2,)], f"children after `migrate wait`: expected only that of parent 2, actual {rows}")


run_scenario(check_scenario)
