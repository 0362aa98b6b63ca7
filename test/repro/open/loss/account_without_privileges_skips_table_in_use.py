"""K8: Without REPLICATION_SLAVE_ADMIN, only the freeze can create fence triggers, and it skips a table in use. A restart with other options makes that writable.

P8: the source and the cluster never both accept writes to the migrated databases.
Control: the reader ends before the cutover.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Violation, query, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "REVOKE SUPER, REPLICATION_SLAVE_ADMIN ON *.* FROM admin")
    cluster.follow(source)
    reader = source.connect()
    query(reader, "BEGIN", "SELECT * FROM d.t", "COMMIT" if IS_CONTROL else "DO 0")
    cluster.run("migrate", "cutover", "--no-reverse-stream")
    reader.close()
    cluster.run("migrate", "finish")
    source.kill()
    source.start("--persisted-globals-load=OFF")
    try:
        source.query("INSERT INTO d.t VALUES (1)")
    except pymysql.MySQLError:
        return
    raise Violation("the old source accepts writes after the cutover")


run_scenario(check_scenario)
