"""The cluster ignores the handshake's character set if the source has skip-character-set-client-handshake."""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Server, expect, run_scenario

NAME = "Müller, Łódź"


def insert_row(server: Server, route: str) -> None:
    server.query(f"INSERT INTO d.t VALUES ('{route}', '{NAME}')".encode(), user="app", charset="utf8mb4" if IS_CONTROL else "latin1")


def scenario() -> None:
    source = MySQL(["character_set_server=utf8mb4", "collation_server=utf8mb4_unicode_ci", "skip-character-set-client-handshake"], "MYSQL80_PREFIX")
    cluster = Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (route VARCHAR(20) PRIMARY KEY, name VARCHAR(50))",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    insert_row(source, "mysql")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    insert_row(cluster.get_leader(), "proxy")
    cluster.run("migrate", "cutover", "--no-reverse-stream")
    insert_row(cluster.get_leader(), "cluster")
    rows = cluster.get_leader().query("SELECT route, name FROM d.t")
    expect([name for _, name in rows] == [NAME] * 3, f"expected {NAME!r} in each row, got {rows}")


run_scenario(scenario)
