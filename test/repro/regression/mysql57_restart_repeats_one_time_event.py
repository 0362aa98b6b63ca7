"""A MySQL 5.7 old source that restarts with the confirmed super_read_only=ON runs one-time events that the cluster has already run.

--control omits the restart.
"""
import signal
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

EVENT_COUNT = 3


def run_restart():
    source = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON", "event_scheduler=ON"], "MYSQL57_PREFIX")
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.payments (invoice INT, server BIGINT)")
    cluster = Cluster(1)
    cluster.follow(source)
    for invoice in range(EVENT_COUNT):
        source.query(f"CREATE EVENT shop.pay{invoice} ON SCHEDULE AT NOW() + INTERVAL 10 SECOND DO INSERT INTO shop.payments VALUES ({invoice}, @@server_id)")
    source.option_path.write_text(source.option_path.read_text() + "super_read_only=ON\n")  # Step 1 of docs/reference/mysql-5.7.md "Cutover".
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    statement = "SELECT * FROM shop.payments ORDER BY 1, 2"
    wait_until(lambda: len(source.query(statement)) == EVENT_COUNT, "the cluster's runs on the old source")
    expected_rows = cluster.nodes[0].query(statement)
    time.sleep(1)
    if not IS_CONTROL:
        source.kill(signal.SIGTERM)
        source.start()
    time.sleep(2)
    print("super_read_only:", source.query("SELECT @@super_read_only"))
    source_rows = source.query(statement)
    rollback = cluster.run("migrate", "rollback", check=False)
    expect(source_rows == expected_rows and rollback.returncode == 0, f"cluster {expected_rows}, source {source_rows}; rollback: {rollback.stderr[:300]}")


run_scenario(run_restart)
