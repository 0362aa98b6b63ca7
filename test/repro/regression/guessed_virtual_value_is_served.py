"""K23: Clients read an indexed virtual value that the load has guessed, until the comparison finds the difference.

The table has no key. One row was written with another div_precision_increment, and its entry is outside the preflight's sample.
MIG-3. Control: that row has the global setting.
"""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario

SET_SCALE = f"SET div_precision_increment = {4 if IS_CONTROL else 12}"
READ = "SELECT quotient FROM d.t FORCE INDEX (quotient) WHERE quotient BETWEEN 0.1 AND 0.2"


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT, amount INT, quotient DECIMAL(30, 20) AS (amount / 7), KEY (quotient))",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT ON d.* TO app",
                 "INSERT INTO d.t (amount) VALUES (0), (7)", *["INSERT INTO d.t (amount) SELECT amount FROM d.t"] * 17,
                 "FLUSH LOCAL TABLES", SET_SCALE, "INSERT INTO d.t (id, amount) VALUES (1, 1)", "FLUSH LOCAL TABLES")
    cluster.follow(source, differing_table="" if IS_CONTROL else "d.t")
    try:
        actual = cluster.nodes[0].query(READ, user="app")
    except pymysql.MySQLError as error:
        expect(not IS_CONTROL and "differs" in str(error), f"the read failed with {error}")
        return
    expected = source.query(READ)
    expect(actual == expected, f"quotient: expected {expected}, actual {actual}")


run_scenario(check_scenario)
