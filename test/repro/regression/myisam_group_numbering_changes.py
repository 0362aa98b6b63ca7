"""A migration refuses a MyISAM table that numbers each group of rows separately."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

INSERT = "INSERT INTO {}.invoices (year) VALUES (2025), (2026), (2026)"
SELECT = "SELECT year, number FROM {}.invoices ORDER BY year, number"


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    for database in "d", "reference":
        source.query(f"CREATE DATABASE {database}", f"USE {database}",
                     f"CREATE TABLE invoices (year INT, number INT AUTO_INCREMENT, PRIMARY KEY (year, number){', KEY (number)' * IS_CONTROL}) ENGINE = MyISAM",
                     "INSERT INTO invoices (year) VALUES (2024), (2024), (2024), (2025)")
    expected = source.query(INSERT.format("reference"), SELECT.format("reference"))
    for arguments in ["start", "--source", source.url], ["wait"], ["cutover"]:
        result = cluster.run("migrate", *arguments, check=False)
        if result.returncode and "invoices" in result.stdout + result.stderr:
            return
        result.check_returncode()
    try:
        actual = cluster.nodes[0].query(INSERT.format("d"), SELECT.format("d"))
    except pymysql.NotSupportedError:
        return
    expect(actual == expected, f"MySQL stored {expected}, Transload stored {actual}")


run_scenario(scenario)
