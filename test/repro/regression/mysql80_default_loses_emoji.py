"""A default with a character beyond U+FFFF arrives exactly from MySQL 8.0.21."""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

DEFAULT = "✓" if IS_CONTROL else "👍"


def scenario() -> None:
    source, cluster = MySQL(["character_set_server=utf8mb4"], "MYSQL80_PREFIX"), Cluster()
    source.query("CREATE DATABASE d", f"CREATE TABLE d.t (id INT PRIMARY KEY, reaction VARCHAR(9) DEFAULT '{DEFAULT}')")
    if cluster.run("migrate", "start", "--source", source.url, check=IS_CONTROL).returncode:
        return
    cluster.run("migrate", "wait")
    cluster.run("migrate", "verify")
    source.query("SET binlog_row_image = MINIMAL", "INSERT INTO d.t (id) VALUES (1)")
    cluster.run("migrate", "cutover", "--no-reverse-stream")
    actual = cluster.get_leader().query("INSERT INTO d.t (id) VALUES (2)", "SELECT * FROM d.t ORDER BY id")
    expect(actual == [(1, DEFAULT), (2, DEFAULT)], f"the default is {DEFAULT!r}, and the cluster stored {actual}")


run_scenario(scenario)
