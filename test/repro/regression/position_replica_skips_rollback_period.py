"""BINLOG-2: a replica that follows by position gets error 1236 where the source wrote between a rollback and a second cutover."""
import subprocess

from harness import PASSWORD, Cluster, MySQL, cleanup, expect, run_scenario, wait_until


def scenario() -> None:
    source, replica, cluster = MySQL(), MySQL(), Cluster()
    schema = "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)"
    [(executed,)] = source.query(*schema, "SELECT @@global.gtid_executed")
    replica.query("SET sql_log_bin = 0", *schema, f"SET GLOBAL gtid_purged = '{executed}'")
    cluster.follow(source)
    leader = cluster.get_leader()
    reader = subprocess.Popen([f"{source.prefix}/bin/mysqlbinlog", "--no-defaults", "-R", "--stop-never", "-h127.0.0.1", f"-P{leader.port}", "-uroot", f"-p{PASSWORD}",
                               "--get-server-public-key", "binlog.000001"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    cleanup.callback(reader.kill)
    wait_until(lambda: "Binlog Dump" in str(leader.query("SHOW PROCESSLIST")), "the dump")
    wait_until(lambda: source.query("INSERT INTO d.t VALUES (0)", "DELETE FROM d.t") or reader.poll(), "the end of a dump that lacks the source's writes")
    expect(b"purged" in reader.stderr.read(), "the dump ended with another error")
    cluster.run("migrate", "cutover")
    leader = cluster.get_leader()
    file_name, position = leader.query("SHOW BINARY LOG STATUS")[0][:2]
    start = f"SOURCE_LOG_FILE = '{file_name}', SOURCE_LOG_POS = {position}"
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {leader.port}, SOURCE_USER = 'admin', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_SSL = 1, {start}", "START REPLICA")
    leader.query("INSERT INTO d.t VALUES (1)")
    wait_until(lambda: replica.query("SELECT * FROM d.t"), "replication")
    replica.query("STOP REPLICA")
    cluster.run("migrate", "rollback")
    source.query("INSERT INTO d.t VALUES (2)")
    cluster.run("migrate", "cutover")
    leader.query("INSERT INTO d.t VALUES (3)")
    replica.query("START REPLICA")
    wait_until(lambda: replica.query("SELECT 1 FROM performance_schema.replication_connection_status WHERE last_error_message LIKE '%1236%' "
                                     "UNION SELECT 1 FROM d.t WHERE id = 3"), "an error or the last row")
    rows = replica.query("SELECT * FROM d.t ORDER BY id")
    expect(rows != [(1,), (3,)], f"the replica has {rows}: it skipped row 2 without an error")


run_scenario(scenario)
