"""After a cutover, a new session of a MySQL 5.7 source gets a named lock that the cluster has granted, as on MySQL's own replica.

That session cannot write, and a rollback ends it before the source accepts writes.
"""
import pymysql

from harness import PASSWORD, Cluster, MySQL, Violation, expect, query, run_scenario, wait_until

OPTIONS = ["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"]


def check_scenario() -> None:
    source, replica, cluster = MySQL(OPTIONS, "MYSQL57_PREFIX"), MySQL(OPTIONS, "MYSQL57_PREFIX"), Cluster(1)
    replica.query(f"CHANGE MASTER TO MASTER_HOST = '127.0.0.1', MASTER_PORT = {source.port}, MASTER_USER = 'admin', "
                  f"MASTER_PASSWORD = '{PASSWORD}', MASTER_AUTO_POSITION = 1", "START SLAVE", "SET GLOBAL super_read_only = ON")
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    wait_until(lambda: replica.query("SELECT id FROM d.t"), "the replica")

    def check_both_grant(name: str, writable: pymysql.Connection, read_only: pymysql.Connection) -> None:
        actual = [query(session, f"SELECT GET_LOCK('{name}', 0)") for session in (writable, read_only)]
        expect(actual == [[(1,)], [(1,)]], f"lock {name}: expected two grants, actual {actual}")
        try:
            query(read_only, "INSERT INTO d.t VALUES (2)")
        except pymysql.MySQLError as error:
            expect(error.args[0] == 1290, f"lock {name}: expected error 1290, actual {error}")
        else:
            raise Violation(f"the second holder of lock {name} has written")

    check_both_grant("replica", source.connect(), replica.connect())
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    holder = source.connect()
    check_both_grant("cutover", cluster.nodes[0].connect(), holder)
    cluster.run("migrate", "rollback")
    wait_until(lambda: source.query("SELECT IS_FREE_LOCK('cutover')") == [(1,)], "the end of the source's holder")


run_scenario(check_scenario)
