"""A rollback succeeds after a changed password, a lag and a restart of the old source."""
import signal

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 0)", "CREATE USER app")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node.query(f"ALTER USER app IDENTIFIED BY '{PASSWORD}'")
    wait_until(lambda: source.query("SELECT 1", user="app"), "the new password")
    update_count = 100 if IS_CONTROL else 2500
    source.query("SET GLOBAL binlog_group_commit_sync_delay = 20000")  # As on a slow disk.
    node.query(*["UPDATE d.t SET n = n + 1"] * update_count)
    source.query("DO SLEEP(3)", "SET GLOBAL binlog_group_commit_sync_delay = 0")
    wait_until(lambda: source.query("SELECT n FROM d.t") == [(update_count,)], "the reverse stream")
    print("sync_binlog:", source.query("SELECT @@sync_binlog"))
    source.kill(signal.SIGTERM)
    source.start()
    source.query("DO SLEEP(3)", user="app")
    print("verify:", cluster.run("migrate", "verify", check=False))
    for _ in range(2):
        result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, result.stderr.strip()[-400:])


run_scenario(scenario)
