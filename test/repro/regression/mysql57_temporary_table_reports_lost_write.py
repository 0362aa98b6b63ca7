"""A DROP TEMPORARY TABLE that MySQL 5.7 logs after the cutover is not reported as a write, and the rollback works."""
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def scenario() -> None:
    source = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX")
    cluster = Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    with source.connect() as connection:
        query(connection, "CREATE TEMPORARY TABLE d.staging (id INT)")
        query(connection, "DO 0" if IS_CONTROL else "DROP TEMPORARY TABLE IF EXISTS d.staging")
    time.sleep(5)
    source_only = cluster.get_status()["migration"].get("source_only_gtid_set")
    cluster.nodes[0].kill()
    cluster.start()
    cluster.nodes[0].query("INSERT INTO d.t VALUES (1)")
    cluster.run("migrate", "rollback")
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    expect(not source_only, f"source_only_gtid_set is {source_only}")


run_scenario(scenario)
