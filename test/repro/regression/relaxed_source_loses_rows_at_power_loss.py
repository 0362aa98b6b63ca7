"""A rollback succeeds with all rows after a lag and a crash of the old source. If the leader has turned off the syncs of the redo log,
the crash also takes the last writes from InnoDB's files.
"""
import os
import shutil
import sys

from harness import DIRECTORY, IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

ROWS_QUERY = "SELECT * FROM d.t ORDER BY id"


def scenario() -> None:
    source, cluster = MySQL(["innodb_flush_log_at_timeout=60", "innodb_redo_log_capacity=16M"]), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 0)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    source.query("SET GLOBAL binlog_group_commit_sync_delay = 20000")  # As on a slow disk.
    node.query(*["UPDATE d.t SET n = n + 1"] * 2500)
    wait_until(lambda: source.query("SELECT @@innodb_flush_log_at_trx_commit") == [(2,)] or source.query(ROWS_QUERY) == [(1, 2500)], "a lag", 120)
    source.query("SET GLOBAL binlog_group_commit_sync_delay = 0")
    wait_until(lambda: source.query(ROWS_QUERY) == [(1, 2500)], "the reverse stream")
    is_relaxed = source.query("FLUSH NO_WRITE_TO_BINLOG ENGINE LOGS", "SELECT @@innodb_flush_log_at_trx_commit") == [(2,)]
    source.pause()
    os.waitid(os.P_PID, source.process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)  # A thread first completes its system call, which may rename a file.
    synced_directory = shutil.copytree(source.data_directory, DIRECTORY / "synced", ignore=shutil.ignore_patterns("*.sock"))
    source.resume()
    node.query(*(f"INSERT INTO d.t VALUES ({row_id}, 0)" for row_id in range(2, 7)))
    wait_until(lambda: len(source.query(ROWS_QUERY)) == 6, "the reverse stream")
    source.kill()
    if is_relaxed and "--lose-binlog" in sys.argv:
        for path in synced_directory.glob("binlog.*"):
            shutil.copy(path, source.data_directory)
    elif is_relaxed and not IS_CONTROL:
        for path in source.data_directory.glob("binlog.*"):
            shutil.copy(path, synced_directory)
        shutil.rmtree(source.data_directory)
        synced_directory.rename(source.data_directory)
    source.start()
    source.query("DO SLEEP(3)")
    result = cluster.run("migrate", "rollback", check=False)
    rows = source.query(ROWS_QUERY)
    expect(result.returncode == 0 and rows == node.query(ROWS_QUERY),
           f"the source has {len(rows)} of 6 rows; the rollback exits {result.returncode}: {result.stderr.strip()[-400:]}")


run_scenario(scenario)
