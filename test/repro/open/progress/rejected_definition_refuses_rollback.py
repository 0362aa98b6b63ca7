"""The cluster accepts a definition that the old source rejects, also when a rollback creates the table again. The rollback is refused.

An unlogged constraint on the source stands for a rule that the cluster does not know.
Control: the cluster's constraint has another name.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.parent (id INT PRIMARY KEY)", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "ALTER SCHEMA d READ ONLY = 0",
                 "CREATE TABLE d.unlogged (id INT, CONSTRAINT duplicate_name FOREIGN KEY (id) REFERENCES d.parent (id))", "SET GLOBAL super_read_only = ON")
    cluster.nodes[0].query(f"ALTER TABLE d.t ADD CONSTRAINT {'unique_name' if IS_CONTROL else 'duplicate_name'} FOREIGN KEY (id) REFERENCES d.parent (id)")
    result = cluster.run("migrate", "rollback", "--timeout", "60s", check=False)
    expect(result.returncode == 0, result.stderr)


run_scenario(check_scenario)
