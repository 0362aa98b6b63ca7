"""BINLOG-2: a replica that follows by position gets error 1236 where the source wrote between a rollback and a second cutover."""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, replica, cluster = MySQL(), MySQL(), Cluster()
    schema = "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)"
    [(executed,)] = source.query(*schema, "SELECT @@global.gtid_executed")
    replica.query("SET sql_log_bin = 0", *schema, f"SET GLOBAL gtid_purged = '{executed}'")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    leader = cluster.get_leader()
    file_name, position = leader.query("SHOW BINARY LOG STATUS")[0][:2]
    start = "SOURCE_AUTO_POSITION = 1" if IS_CONTROL else f"SOURCE_LOG_FILE = '{file_name}', SOURCE_LOG_POS = {position}"
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {leader.port}, SOURCE_USER = 'admin', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_SSL = 1, {start}", "START REPLICA")
    leader.query("INSERT INTO d.t VALUES (1)")
    wait_until(lambda: replica.query("SELECT * FROM d.t"), "replication")
    cluster.run("migrate", "rollback")
    source.query("INSERT INTO d.t VALUES (2)")
    cluster.run("migrate", "cutover")
    leader.query("INSERT INTO d.t VALUES (3)")
    wait_until(lambda: replica.query("SELECT 1 FROM performance_schema.replication_connection_status WHERE last_error_message LIKE '%1236%' "
                                     "UNION SELECT 1 FROM d.t WHERE id = 3"), "an error or the last row")
    rows = replica.query("SELECT * FROM d.t ORDER BY id")
    expect(rows != [(1,), (3,)], f"the replica has {rows}: it skipped row 2 without an error")


run_scenario(scenario)
