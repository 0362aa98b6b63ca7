"""CUT-8: a name that the old source reserves gets error 1235, also while that server does not answer."""
import pymysql

from harness import Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node.query("CREATE TABLE d.t (id INT PRIMARY KEY, `qualify` INT, external INT)")
    node.query("CREATE VIEW d.quoted AS SELECT EXTRACT(YEAR_MONTH FROM NOW() + INTERVAL id DAY_HOUR) `year_month`, id `cube` FROM d.t")
    wait_until(lambda: source.query("SHOW TABLES FROM d LIKE 'quoted'"), "the reverse stream")
    source.kill()
    for statement in ("CREATE TABLE d.u (qualify INT)", "CREATE VIEW d.v AS SELECT id AS qualify FROM d.t",
                      "CREATE VIEW d.v AS SELECT id AS cube FROM d.t", "CREATE PROCEDURE d.p() SELECT id year_month FROM d.t"):
        try:
            outcome = node.query(statement)
        except pymysql.MySQLError as error:
            outcome = error.args[0]
        expect(outcome == 1235, f"{statement} gives {outcome} instead of error 1235")


run_scenario(scenario)
