"""A proxied session whose first statement after a rollback is EXECUTE moves with the next cutover."""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Violation, query, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    connection = cluster.get_leader().connect(user="app")
    query(connection, "PREPARE count_rows FROM 'SELECT COUNT(*) FROM d.t'")
    cluster.run("migrate", "cutover")
    query(connection, "EXECUTE count_rows")
    cluster.run("migrate", "rollback")
    query(connection, *(["DO 0"] if IS_CONTROL else []), "EXECUTE count_rows")
    cluster.run("migrate", "cutover")
    try:
        query(connection, "EXECUTE count_rows")
    except pymysql.MySQLError as error:
        raise Violation(repr(error)) from error


run_scenario(scenario)
