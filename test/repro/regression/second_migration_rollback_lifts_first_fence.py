"""A database is migrated in two stages. The rollback of the second must keep the fence triggers of the first, which has finished.

Control: there is no second migration.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Violation, run_scenario


def check_scenario() -> None:
    source, first, second = MySQL(), Cluster(1), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.a (id INT PRIMARY KEY)", "CREATE TABLE d.b (id INT PRIMARY KEY)")
    first.follow(source, "--exclude-tables", "d.b")
    first.run("migrate", "cutover")
    first.run("migrate", "finish")
    source.query("SET PERSIST super_read_only = OFF", "SET PERSIST read_only = OFF", "INSERT INTO d.b VALUES (1)")  # The excluded table stays in use.
    if not IS_CONTROL:
        second.follow(source, "--exclude-tables", "d.a")
        second.run("migrate", "cutover")
        second.run("migrate", "rollback")
    first.nodes[0].query("INSERT INTO d.a VALUES (1)")
    try:
        source.query("INSERT INTO d.a VALUES (2)")
    except pymysql.MySQLError:
        return
    raise Violation("the source and the first cluster both accept writes to d.a")


run_scenario(check_scenario)
