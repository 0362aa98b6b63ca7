"""A rollback ends a session that holds a named lock on the fenced MySQL 5.7 source, also if the leader cannot list such holders.

Until then the holder cannot write.
"""
import pymysql

from harness import PASSWORD, Cluster, MySQL, Violation, expect, query, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER mover IDENTIFIED BY '{PASSWORD}'",
                 "GRANT SELECT, SHOW VIEW, TRIGGER, EVENT, RELOAD, LOCK TABLES, PROCESS, REPLICATION SLAVE, REPLICATION CLIENT, SUPER ON *.* TO mover")
    source.url = source.url.replace("admin", "mover", 1)
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    holder = source.connect()
    expect(query(holder, "SELECT GET_LOCK('job', 0)") == [(1,)], "the fenced source has not granted the lock")
    try:
        query(holder, "INSERT INTO d.t VALUES (1)")
    except pymysql.MySQLError as error:
        expect(error.args[0] == 1290, f"the holder's INSERT: expected error 1290, actual {error}")
    else:
        raise Violation("the holder has written to the fenced source")
    cluster.run("migrate", "rollback")
    expect(source.query("SELECT GET_LOCK('job', 60)") == [(1,)], "the holder from before the rollback keeps its lock")


run_scenario(check_scenario)
