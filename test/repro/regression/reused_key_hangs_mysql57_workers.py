"""A unique key that one transaction frees and another takes must not deadlock the workers that a rollback gives to MySQL 5.7."""
from harness import Cluster, MySQL, expect, query, run_scenario

OPTIONS = ["log_slave_updates=ON", "master_info_repository=TABLE", "relay_log_info_repository=TABLE"]
KEY_COUNT, ROUND_COUNT = 16, 150


def check_scenario() -> None:
    source, cluster = MySQL(OPTIONS, "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, slot INT UNIQUE)")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    blocker, connection = source.connect(), cluster.nodes[0].connect(database="d")
    query(blocker, "LOCK TABLES d.t READ")
    for _ in range(ROUND_COUNT):
        query(connection, *(f"DELETE FROM t WHERE slot = {slot}" for slot in range(KEY_COUNT)), *(f"INSERT INTO t (slot) VALUES ({slot})" for slot in range(KEY_COUNT)))
    query(blocker, "UNLOCK TABLES")
    result = cluster.run("migrate", "rollback", "--timeout", "50s", check=False)
    expect(result.returncode == 0, result.stderr)
    expect("has_single_worker=true" not in cluster.nodes[0].log_path.read_text(), "the workers have deadlocked repeatedly")
    read = "SELECT * FROM d.t ORDER BY id"
    expect(source.query(read) == query(connection, read), "the rows differ")


run_scenario(check_scenario)
