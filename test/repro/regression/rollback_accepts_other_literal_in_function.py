"""K43: After a cutover, a function or view that `verify` reports as "may differ" must block the rollback until it is defined again.

A view that neither side can resolve, and a result type that MySQL stores in another form, must not block it.
"""
from harness import Cluster, MySQL, expect, run_scenario

FUNCTION = "CREATE DEFINER = admin FUNCTION d.get_label() RETURNS CHAR(1) DETERMINISTIC RETURN '{}'"
VIEW = "CREATE OR REPLACE DEFINER = admin VIEW d.matches AS SELECT 'a' = 'A' AS is_equal"


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", FUNCTION.format("é"), VIEW, "CREATE VIEW d.invalid AS SELECT id FROM d.t")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "/*!80022 ALTER SCHEMA d READ ONLY = 0 */", "DROP FUNCTION d.get_label", FUNCTION.format("ü"),
                 "SET collation_connection = utf8mb4_bin", VIEW, "SET GLOBAL super_read_only = ON")
    print(cluster.run("migrate", "verify", check=False).stdout)
    result = cluster.run("migrate", "rollback", check=False)
    expect("`get_label` may differ" in result.stderr and "`matches` may differ" in result.stderr, f"the rollback was not refused for both objects: {result.stderr}")
    node.query("DROP FUNCTION d.get_label", FUNCTION.format("é"), VIEW, "DROP TABLE d.t",
               "CREATE FUNCTION d.get_text() RETURNS TEXT(100) DETERMINISTIC RETURN 1")
    print(cluster.run("migrate", "verify", check=False).stdout)
    cluster.run("migrate", "rollback")
    rows = source.query("SELECT d.get_label(), is_equal FROM d.matches")
    expect(rows == [("é", 1)], f"results on the source: expected the cluster's, actual {rows}")


run_scenario(check_scenario)
