"""An account that the cluster creates after a cutover, and the source drops after the rollback, is gone after the second cutover."""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Violation, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    creation = f"CREATE USER contractor IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO contractor"
    if IS_CONTROL:
        source.query(*creation)
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    if not IS_CONTROL:
        cluster.get_leader().query(*creation)
    cluster.run("migrate", "rollback")
    source.query("DROP USER contractor")
    cluster.run("migrate", "wait")
    cluster.run("migrate", "cutover")
    try:
        cluster.get_leader().query("INSERT INTO d.t VALUES (1)", user="contractor")
    except pymysql.OperationalError as error:
        if error.args[0] != 1045:
            raise
    else:
        raise Violation("an account that the source dropped before the cutover logged in and inserted a row")


run_scenario(scenario)
