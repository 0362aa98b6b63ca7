"""MIG-3, MIG-18: a search by an indexed virtual column finds the same rows on the source and on the cluster.

Trigger: in a table without a key, one row was written with another div_precision_increment, and its entry is over 100,000 entries from both ends of the index.
Expected: the row is found under its writer's quotient, or the migration is rejected. Actual: it has the quotient of the global setting, and verify passes.
Control: the row is written with the global setting.
Cause: no lookup identifies that entry, and FindUncopyableIndex in scan/index_sample.go reads only a sample.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

SET_SCALE = "SET div_precision_increment = " + ("DEFAULT" if IS_CONTROL else "12")


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT, amount INT, quotient DECIMAL(30, 20) AS (amount / 7), KEY (quotient))",
                 "INSERT INTO d.t (amount) VALUES (0), (7)", *["INSERT INTO d.t (amount) SELECT amount FROM d.t"] * 17,
                 "FLUSH LOCAL TABLES", SET_SCALE, "INSERT INTO d.t (id, amount) VALUES (1, 1)", "FLUSH LOCAL TABLES")
    for arguments in ("start", "--source", source.url), ("wait",), ("verify",):
        if cluster.run("migrate", *arguments, check=False).returncode:
            return
    expected, actual = (server.query(SET_SCALE, "SELECT id FROM d.t WHERE quotient = 0.142857142857142857") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"the source finds {expected} and the cluster {actual}")


run_scenario(scenario)
