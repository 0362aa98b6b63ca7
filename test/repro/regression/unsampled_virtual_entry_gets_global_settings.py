"""MIG-3, MIG-18: neither verify nor a cutover accepts an indexed virtual value that differs from the source's, and their hint repairs it.

The table has no key. One row was written with another div_precision_increment, and its entry is outside the preflight's sample.
"""
from harness import Cluster, MySQL, expect, run_scenario

SET_SCALE = "SET div_precision_increment = 12"


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT, amount INT, quotient DECIMAL(30, 20) AS (amount / 7), KEY (quotient))",
                 "INSERT INTO d.t (amount) VALUES (0), (7)", *["INSERT INTO d.t (amount) SELECT amount FROM d.t"] * 17,
                 "FLUSH LOCAL TABLES", SET_SCALE, "INSERT INTO d.t (id, amount) VALUES (1, 1)", "FLUSH LOCAL TABLES")
    cluster.follow(source, differing_table="d.t")
    for command in "cutover", "verify":
        result = cluster.run("migrate", command, check=False)
        output = result.stdout + result.stderr
        expect(result.returncode and "index `quotient`" in output and "make those settings global" in output, f"{command} printed {output}")
    source.query("FLUSH LOCAL TABLES", SET_SCALE, "ALTER TABLE d.t ADD row_id INT AUTO_INCREMENT PRIMARY KEY, ALGORITHM = COPY")
    for arguments in ("recopy", "--tables", "d.t"), ("wait",), ("verify",), ("cutover",):
        cluster.run("migrate", *arguments)
    expected, actual = (server.query(SET_SCALE, "SELECT id FROM d.t WHERE quotient = 0.142857142857142857") for server in (source, cluster.nodes[0]))
    expect(actual == expected == [(1,)], f"the source finds {expected} and the cluster {actual}")


run_scenario(scenario)
