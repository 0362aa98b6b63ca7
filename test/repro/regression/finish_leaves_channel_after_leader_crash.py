"""After a leader crash in `migrate finish`, the source has no channel and its own settings, or the command says what remains.
--relaxed makes the source lag first.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, Link, MySQL, expect, run_scenario, wait_until

SETTINGS_QUERY = "SELECT @@sync_binlog, @@innodb_flush_log_at_trx_commit, @@replica_preserve_commit_order, @@replica_parallel_workers"


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    link = Link(source.port)
    source.url = source.url.replace(source.address, f"127.0.0.1:{link.port}")
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 0)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query("UPDATE d.t SET n = 1")
    wait_until(lambda: source.query("SELECT n FROM d.t") == [(1,)], "the reverse stream")
    if "--relaxed" in sys.argv:
        source.query("SET GLOBAL binlog_group_commit_sync_delay = 20000")
        cluster.get_leader().query(*["UPDATE d.t SET n = n + 1"] * 2500)
        wait_until(lambda: source.query(SETTINGS_QUERY) != [(1, 1, 1, 4)], "relaxed settings")
        source.query("SET GLOBAL binlog_group_commit_sync_delay = 0")
        wait_until(lambda: source.query("SELECT n FROM d.t") == [(2501,)], "the reverse stream")
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    link.cut()
    if "--relaxed" in sys.argv:  # Otherwise the link would deliver the statement that restores the syncs later.
        for (connection_id,) in source.query("SELECT processlist_id FROM performance_schema.session_connect_attrs WHERE attr_value = 'go-mysql'"):
            source.query(f"KILL {connection_id}")
    command = ThreadPoolExecutor().submit(cluster.run, "migrate", "finish", check=False)
    deadline = time.monotonic() + 40
    while time.monotonic() < deadline and not command.done() and follower.query("SELECT 1 FROM mysql.user WHERE user = 'transload_reverse'"):
        time.sleep(0.01)
    if not IS_CONTROL:
        leader.kill()
    link.heal()
    result = command.result()
    print(result.returncode, result.stdout, result.stderr)
    if "RESET REPLICA" in result.stdout + result.stderr:
        return
    cluster.run("migrate", "finish")
    time.sleep(5)
    channels = source.query("SELECT channel_name FROM performance_schema.replication_connection_configuration")
    settings = source.query(SETTINGS_QUERY)
    expect(not channels and settings == [(1, 1, 1, 4)],
           f"finish exited 0, but the source has the channels {channels} and (sync_binlog, flush_log, commit_order, workers) = {settings[0]}")


run_scenario(scenario)
