"""K45: A child table that the migration's account cannot see must get no orphans. The cutover asks for the privilege.

Control: the account has it from the start.
"""
import contextlib

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario

GRANT = "GRANT SELECT ON other.child TO mover"


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE DATABASE other", "CREATE TABLE d.parent (id INT PRIMARY KEY)", "INSERT INTO d.parent VALUES (1), (2)",
                 "CREATE TABLE other.child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES d.parent (id))", "INSERT INTO other.child VALUES (1)",
                 f"CREATE USER mover IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT, SHOW VIEW, TRIGGER, EVENT, CREATE TEMPORARY TABLES ON d.* TO mover",
                 "GRANT SELECT ON mysql.* TO mover", "GRANT SELECT ON performance_schema.* TO mover",
                 "GRANT RELOAD, LOCK TABLES, PROCESS, REPLICATION SLAVE, REPLICATION CLIENT, XA_RECOVER_ADMIN, SYSTEM_VARIABLES_ADMIN, SHOW_ROUTINE, "
                 "REPLICATION_SLAVE_ADMIN, CONNECTION_ADMIN ON *.* TO mover", *[GRANT] if IS_CONTROL else [])
    source.url = source.url.replace("admin", "mover", 1)
    cluster.follow(source, "--databases", "d")
    result = cluster.run("migrate", "cutover", check=IS_CONTROL)
    if result.returncode:
        expect("`other`.`child`" in result.stderr, f"the refusal does not name the table: {result.stderr}")
        source.query(GRANT)
        cluster.run("migrate", "cutover")
    with contextlib.suppress(pymysql.MySQLError):
        cluster.nodes[0].query("DELETE FROM d.parent WHERE id = 1")
    cluster.nodes[0].query("DELETE FROM d.parent WHERE id = 2")
    cluster.run("migrate", "rollback")
    orphans = source.query("SELECT id FROM other.child WHERE id NOT IN (SELECT id FROM d.parent)")
    expect(not orphans, f"the source has the orphans {orphans}")


run_scenario(check_scenario)
