"""With lower_case_table_names=1, a proxied session moves exactly if it has dropped all its temporary tables, in whichever case."""
import pymysql

from harness import PASSWORD, Cluster, MySQL, expect, query, run_scenario


def scenario() -> None:
    source, cluster = MySQL(["lower_case_table_names=1"]), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    connections = [cluster.nodes[0].connect(user="app", database="d") for _ in range(2)]
    query(connections[1], "CREATE TEMPORARY TABLE t (id INT)")
    for connection in connections:
        query(connection, "CREATE TEMPORARY TABLE staging (id INT)", "DROP TABLE STAGING")
    cluster.run("migrate", "cutover")
    outcomes = []
    for connection in connections:
        try:
            outcomes.append(query(connection, "SELECT 1"))
        except pymysql.MySQLError as error:
            outcomes.append(error.args[0])
    expect(outcomes == [[(1,)], 1152], f"the sessions without and with a temporary table get {outcomes}")


run_scenario(scenario)
