"""A restart of MySQL 5.7 lowers its AUTO_INCREMENT counter. The cutover does not take that for a temporary id, and keeps the cluster's."""
import signal

from harness import Cluster, MySQL, expect, run_scenario

INSERT, READ_ID = "INSERT INTO d.jobs VALUES ()", "SELECT LAST_INSERT_ID()"


def scenario() -> None:
    source = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates"], "MYSQL57_PREFIX")
    cluster = Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.jobs (id INT AUTO_INCREMENT PRIMARY KEY)", INSERT)
    cluster.follow(source)
    (committed_id,), = source.query("INSERT INTO d.jobs VALUES (2000000000)", INSERT, "DELETE FROM d.jobs WHERE id > 1", READ_ID)
    source.query("DO SLEEP(1)")  # The source reports its start in whole seconds.
    source.kill(signal.SIGTERM)
    source.start()
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    (next_id,), = cluster.nodes[0].query(INSERT, READ_ID)
    expect(next_id > committed_id, f"the source committed id {committed_id}, and the cluster then gave out id {next_id}")


run_scenario(scenario)
