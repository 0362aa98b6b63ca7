"""A rollback ends a session that holds a named lock on the fenced MySQL 5.7 source, also if the leader cannot list such holders."""
from harness import PASSWORD, Cluster, MySQL, expect, query, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER mover IDENTIFIED BY '{PASSWORD}'",
                 "GRANT SELECT, SHOW VIEW, TRIGGER, EVENT, RELOAD, LOCK TABLES, PROCESS, REPLICATION SLAVE, REPLICATION CLIENT, SUPER ON *.* TO mover")
    source.url = source.url.replace("admin", "mover", 1)
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    holder = source.connect()
    query(holder, "DO GET_LOCK('job', 0)")
    cluster.run("migrate", "rollback")
    expect(source.query("SELECT GET_LOCK('job', 60)") == [(1,)], "the holder from before the rollback keeps its lock")


run_scenario(check_scenario)
