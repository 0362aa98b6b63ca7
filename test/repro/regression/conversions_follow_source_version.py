"""After a cutover from MySQL 8.0.21, the writes that only later releases reject store what they stored on the source.

Control: the writes are repeated on the source.
"""
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def store_values(server: Server) -> list[tuple]:
    return server.query("DELETE FROM d.t", "PREPARE s FROM 'INSERT IGNORE INTO d.t VALUES (? / ?, ?, 0x41FF)'", "SET @five = 5, @three = 3, @name = '東京'",
                        "EXECUTE s USING @five, @three, @name", "SELECT id, name, HEX(code) FROM d.t")


def scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL80_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, name VARCHAR(9) CHARSET latin1, code VARCHAR(9) CHARSET ascii)")
    expected = store_values(source)
    cluster.follow(source)
    if not IS_CONTROL:
        cluster.run("migrate", "cutover", "--no-reverse-stream")
    actual = store_values(source if IS_CONTROL else cluster.nodes[0])
    expect(actual == expected, f"the rows are {actual}, and were {expected} on the source")


run_scenario(scenario)
