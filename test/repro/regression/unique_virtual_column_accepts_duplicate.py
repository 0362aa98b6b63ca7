"""TXN-4, CUT-8: a unique key on DATE(timestamp_column) holds for loaded rows in the source's global time zone."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def try_insert(server: Server, row_id: int, time: str) -> bool:
    try:
        server.query(f"INSERT INTO d.claims (id, account, claimed_at) VALUES ({row_id}, 7, '{time}')")
        return True
    except pymysql.IntegrityError:
        return False


def scenario() -> None:
    source, cluster = MySQL([f"default_time_zone={'+00:00' if IS_CONTROL else '+09:00'}"]), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.claims (id INT PRIMARY KEY, account INT, claimed_at TIMESTAMP, "
                 "day DATE AS (DATE(claimed_at)) VIRTUAL, UNIQUE (account, day))")
    assert try_insert(source, 1, "2024-05-02 08:00:00") and not try_insert(source, 2, "2024-05-02 08:00:00")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node, violations = cluster.nodes[0], []
    if node.query("SET time_zone = '+00:00'", "SELECT id FROM d.claims WHERE account = 7 AND day = '2024-05-01'") != [(1,)] * (not IS_CONTROL):
        violations.append("a session in UTC searched the index of another zone")
    if try_insert(node, 2, "2024-05-02 08:00:00"):
        violations.append(f"the unique key has duplicates: {node.query('SELECT account, CONCAT(day) FROM d.claims')}")
    if not try_insert(node, 3, "2024-05-01 12:00:00"):
        violations.append("a row for a free day got 1062")
    if cluster.run("migrate", "rollback", "--timeout", "15s", check=False).returncode:
        violations.append("the rollback is refused")
    expect(not violations, "; ".join(violations))


run_scenario(scenario)
