"""P3, MIG-24: a streamed change from TEXT to BLOB gives the values of MySQL 5.7, which copies the table. --control keeps the column TEXT."""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def check_streamed_ddl() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d CHARSET utf8mb4", "USE d",
                 "CREATE TABLE computed (id INT PRIMARY KEY, body TEXT, body_length INT AS (CHAR_LENGTH(body)) STORED)", "INSERT INTO computed (id, body) VALUES (1, 'é')",
                 "CREATE TABLE numbered (id INT PRIMARY KEY, body TEXT)", "INSERT INTO numbered VALUES (1, 'a'), (2, 'b')")
    cluster.follow(source)
    column_type = "TEXT" if IS_CONTROL else "BLOB"
    source.query(f"ALTER TABLE d.computed MODIFY body {column_type}", "SET auto_increment_increment = 5, auto_increment_offset = 2",
                 f"ALTER TABLE d.numbered MODIFY body {column_type}, ADD serial_number INT AUTO_INCREMENT UNIQUE")
    source.query("CREATE TABLE d.marker (id INT PRIMARY KEY)")
    wait_until(lambda: cluster.nodes[0].query("SELECT COUNT(*) FROM d.marker"), "d.marker on the cluster", 20)
    cluster.run("migrate", "wait")
    statements = [f"SELECT * FROM d.{table} ORDER BY id" for table in ("computed", "numbered")]
    expected, actual = ([server.query(statement) for statement in statements] for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"source rows {expected}, cluster rows {actual}")


run_scenario(check_streamed_ddl)
