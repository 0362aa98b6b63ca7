"""The cluster does not give out again an AUTO_INCREMENT value whose row the source deleted before its restart and the cutover."""
import signal

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

INSERT, READ_ID = "INSERT INTO d.jobs VALUES ()", "SELECT LAST_INSERT_ID()"


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.jobs (id BIGINT AUTO_INCREMENT PRIMARY KEY)", INSERT)
    cluster.follow(source)
    wait_until(lambda: not cluster.get_status()["migration"].get("unchecked_tables"), "the comparison of definitions")
    (committed_id,), = source.query("BEGIN", INSERT, "DELETE FROM d.jobs WHERE id = LAST_INSERT_ID()", "COMMIT", READ_ID)
    if not IS_CONTROL:
        source.kill(signal.SIGTERM)
        source.start()
    cluster.run("migrate", "cutover")
    (next_id,), = cluster.get_leader().query(INSERT, READ_ID)
    expect(next_id > committed_id, f"the source committed id {committed_id}, and the cluster then gave out id {next_id}")


run_scenario(scenario)
