"""K8: Without REPLICATION_SLAVE_ADMIN, a cutover stores no fence in the source's data. A restart with other options lifts the fence.

P8: the source and the cluster never both accept writes to the migrated databases.
Control: the account has that privilege.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Violation, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    if not IS_CONTROL:
        source.query("REVOKE SUPER, REPLICATION_SLAVE_ADMIN ON *.* FROM admin")
    cluster.follow(source)
    if cluster.run("migrate", "cutover", "--no-reverse-stream", check=IS_CONTROL).returncode:
        return
    cluster.nodes[0].kill()
    source.kill()
    source.start("--persisted-globals-load=OFF")
    try:
        source.query("INSERT INTO d.t VALUES (1)")
    except pymysql.MySQLError:
        return
    raise Violation("the old source accepts writes after the cutover")


run_scenario(check_scenario)
