"""`migrate resend` of a table whose definition differs must return only after the old source has applied its rows."""
from harness import Cluster, MySQL, expect, run_scenario

ROW_COUNT = 2**15


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (0)",
                 *[f"INSERT INTO d.t SELECT id + {2**exponent} FROM d.t" for exponent in range(15)])
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    # One table has another definition, and the source rejects the creation of the other.
    source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "/*!80022 ALTER SCHEMA d READ ONLY = 0 */", "ALTER TABLE d.t ADD extra INT",
                 "CREATE TABLE d.other (id INT PRIMARY KEY)", "SET GLOBAL super_read_only = ON")
    node.query("CREATE TABLE d.other (id INT PRIMARY KEY)", "INSERT INTO d.other SELECT id FROM d.t")
    cluster.run("migrate", "resend", "--tables", "d.t,d.other")
    counts = source.query("SELECT (SELECT COUNT(*) FROM d.t), (SELECT COUNT(*) FROM d.other)")
    expect(counts == [(ROW_COUNT, ROW_COUNT)], f"rows on the old source: expected {ROW_COUNT} in each table, actual {counts}")


run_scenario(check_scenario)
