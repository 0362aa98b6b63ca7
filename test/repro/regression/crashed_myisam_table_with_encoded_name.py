"""A rollback must rebuild a crashed MyISAM table whose encoded file name hides it from the repair (K91)."""
from harness import Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.`t-é` (id INT PRIMARY KEY, padding LONGBLOB) ENGINE = MyISAM DELAY_KEY_WRITE = 1")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node.query(*(f"INSERT INTO d.`t-é` VALUES ({-index}, REPEAT('x', 1 << 20))" for index in range(65)), "INSERT INTO d.`t-é` (id) VALUES (1), (2)")
    wait_until(lambda: source.query("SELECT id FROM d.`t-é` WHERE id = 2"), "the rows")
    source.kill()
    node.query("INSERT INTO d.`t-é` (id) VALUES (3)")
    source.start()
    result = cluster.run("migrate", "rollback", "--timeout", "1m", check=False)
    expect(result.returncode == 0, result.stderr)
    read = "SELECT id, LENGTH(padding) FROM d.`t-é` ORDER BY id"
    expect(source.query(read) == node.query(read), "the rows differ")


run_scenario(check_scenario)
