"""K8: A transaction from before the cutover delays the stored fence of its database by up to a minute. A restart with other options in that time lifts the fence.

P8: the source and the cluster never both accept writes to the migrated databases.
Control: no such transaction.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Violation, query, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    reader = source.connect()
    if not IS_CONTROL:
        query(reader, "BEGIN", "SELECT * FROM d.t")
    cluster.run("migrate", "cutover")
    cluster.nodes[0].kill()
    source.kill()
    source.start("--persisted-globals-load=OFF")
    try:
        source.query("INSERT INTO d.t VALUES (1)")
    except pymysql.MySQLError:
        return
    raise Violation("the old source accepts writes after the cutover")


run_scenario(check_scenario)
