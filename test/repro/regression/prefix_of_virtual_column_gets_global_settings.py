"""MIG-3, MIG-18: a search by an indexed virtual column finds the same rows on the source and on the cluster.

Trigger: the only index on a virtual text column has a prefix of it, and a row after the first 10,000 was written with another div_precision_increment.
Expected: the row is found under its writer's quotient, or the migration is rejected.
Control: the row is written with the global setting.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

SET_SCALE = "SET div_precision_increment = " + ("DEFAULT" if IS_CONTROL else "12")


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT, amount INT, quotient VARCHAR(30) AS (CONCAT(amount / 7)), KEY (quotient(10)))",
                 "INSERT INTO d.t (amount) VALUES (0), (7)", *["INSERT INTO d.t (amount) SELECT amount FROM d.t"] * 13,
                 "FLUSH LOCAL TABLES", SET_SCALE, "INSERT INTO d.t (id, amount) VALUES (1, 1)", "FLUSH LOCAL TABLES")
    for arguments in ("start", "--source", source.url), ("wait",), ("verify",):
        if cluster.run("migrate", *arguments, check=False).returncode:
            return
    source.query("FLUSH LOCAL TABLES")
    expected, actual = (server.query(SET_SCALE, "SELECT id FROM d.t WHERE quotient = '0.142857142857'") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"the source finds {expected} and the cluster {actual}")


run_scenario(scenario)
