"""A rollback to MySQL 5.7 directly after RENAME TABLE into another database must succeed. Control: 10 s pass between them."""
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE DATABASE e", "CREATE TABLE d.parent (id INT PRIMARY KEY)",
                 "CREATE TABLE d.child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES d.parent (id))",
                 *(f"CREATE TABLE d.t{i} (id INT PRIMARY KEY)" for i in range(60)))
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    cluster.nodes[0].query("RENAME TABLE d.parent TO e.parent")
    time.sleep(10 if IS_CONTROL else 0)
    # The first may meet the stopped applier. The second is without effect after a success.
    results = [cluster.run("migrate", "rollback", check=False) for _ in range(2)]
    expect(results[-1].returncode == 0, results[-1].stderr)


run_scenario(check_scenario)
