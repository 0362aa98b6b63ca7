"""CUT-8, CUT-9, BINLOG-1: an old source with per-database workers applies the empty transaction of a second cutover."""

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source = MySQL(["log_slave_updates=ON", "master_info_repository=TABLE", "relay_log_info_repository=TABLE", "slave_parallel_workers=4",
                    *["slave_parallel_type=LOGICAL_CLOCK"] * IS_CONTROL], "MYSQL57_PREFIX")
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT AUTO_INCREMENT PRIMARY KEY)")
    cluster = Cluster(1)
    cluster.follow(source)
    for number in 1, 2:
        source.query("INSERT INTO d.orders VALUES ()")
        cluster.run("migrate", "cutover", "--source-restarts-read-only")
        cluster.nodes[0].query("INSERT INTO d.orders VALUES ()")
        result = cluster.run("migrate", "rollback", check=False)
        expect(result.returncode == 0, f"rollback {number}: {result.stderr.strip()}")


run_scenario(scenario)
