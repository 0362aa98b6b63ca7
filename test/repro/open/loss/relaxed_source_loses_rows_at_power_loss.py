"""CUT-8, CUT-10: a rollback returns every acknowledged write to the old source.

Trigger: the old source once lags, so the leader turns off its syncs; then it loses power. The script
emulates that: the binlog keeps the last writes, and InnoDB's files, which were not synced, lose them.
Control: only the process is killed. With --lose-binlog, the binlog loses them instead; that passes.
Expected: the rollback succeeds with equal rows, as it would have with the operator's own settings.
Actual: the source has the GTIDs without the rows. The comparison notices, so the rollback is refused
until each table is replaced by hand. docs/guarantees.md lists this limit.
Cause (proven): internal/migration/reverse_tuning.go:212 relaxes the source without the operator's consent.
"""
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
