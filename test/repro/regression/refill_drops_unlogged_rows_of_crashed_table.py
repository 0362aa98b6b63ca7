"""The refill of a crashed MyISAM table must first save it on the old source, where it may have unlogged rows. If that is impossible, only a resend may replace it."""
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, MySQL, expect, run_scenario, wait_until


def check_crash(source: MySQL, cluster: Cluster, *unlogged: str) -> None:
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY) ENGINE = MyISAM DELAY_KEY_WRITE = 1")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", "/*!80022 ALTER SCHEMA d READ ONLY = 0 */", *unlogged, "INSERT INTO d.t VALUES (1)",
                 "SET GLOBAL super_read_only = ON")
    cluster.nodes[0].query("INSERT INTO d.t VALUES (2)")
    wait_until(lambda: source.query("SELECT id FROM d.t WHERE id = 2"), "the cluster's row")
    source.kill()
    source.start()
    result = cluster.run("migrate", "rollback", "--timeout", "60s", check=False)
    saved_names = source.query("SELECT CONCAT('mysql.', TABLE_NAME) FROM information_schema.TABLES WHERE TABLE_NAME LIKE 'transload_saved_%'")
    expect(any(source.query(f"SELECT id FROM {name} WHERE id = 1") for name, in [("d.t",), *saved_names]), "the source has lost its row")
    if result.returncode != 0:
        expect("migrate resend" in result.stderr, f"the rollback has failed: {result.stderr}")
        cluster.run("migrate", "resend", "--tables", "d.t")
        cluster.run("migrate", "rollback", "--timeout", "60s")
    expect(source.query("SELECT id FROM d.t") == [(2,)], "the source's rows differ from the cluster's")


def check_scenario() -> None:
    with ThreadPoolExecutor() as executor:
        # The view makes the copy fail.
        for future in [executor.submit(check_crash, MySQL(), Cluster(1), *unlogged) for unlogged in ([], ["CREATE VIEW mysql.transload_partial_copy AS SELECT 1"])]:
            future.result()


run_scenario(check_scenario)
