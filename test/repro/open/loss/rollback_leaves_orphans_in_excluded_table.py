"""K45: The cluster deletes a row that an excluded table references with ON DELETE CASCADE. After a rollback, that table has an orphan.

Control: the deleted row has no child.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.parent (id INT PRIMARY KEY)", "INSERT INTO d.parent VALUES (1), (2)",
                 "CREATE TABLE d.child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES d.parent (id) ON DELETE CASCADE)", "INSERT INTO d.child VALUES (1)")
    cluster.follow(source, "--exclude-tables", "d.child")
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query(f"DELETE FROM d.parent WHERE id = {2 if IS_CONTROL else 1}")
    cluster.run("migrate", "rollback")
    orphans = source.query("SELECT id FROM d.child WHERE id NOT IN (SELECT id FROM d.parent)")
    expect(not orphans, f"d.child has the orphans {orphans}")


run_scenario(check_scenario)
