"""CUT-8: a row whose CONVERT_TZ needs a zone that the old source lacks is refused."""
import contextlib

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(["character_set_server=utf8mb4"]), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY)")
    source.query("CREATE TABLE d.t (id INT PRIMARY KEY, created DATETIME)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    zone = "+09:00" if IS_CONTROL else "Asia/Tokyo"
    with contextlib.suppress(pymysql.NotSupportedError):
        node.query(f"CREATE TABLE d.replacement (id INT PRIMARY KEY, created DATETIME, local DATETIME AS (CONVERT_TZ(created, '+00:00', '{zone}')) STORED)",
                   "DROP TABLE d.t", "RENAME TABLE d.replacement TO d.t", "INSERT INTO d.t (id, created) VALUES (1, '2020-01-01')")
    node.query("INSERT INTO d.orders VALUES (1)")
    statement = "SELECT * FROM d.t ORDER BY id"
    expected = node.query(statement)
    result = cluster.run("migrate", "rollback", "--timeout", "10s", check=False)
    errors = source.query("SELECT LAST_ERROR_MESSAGE FROM performance_schema.replication_applier_status_by_worker WHERE LAST_ERROR_NUMBER")
    expect(not errors, f"the reverse stream stopped, and rollback exits with {result.returncode}: {errors}")
    expect(result.returncode == 0, result.stderr.strip())
    actual = source.query(statement)
    expect(actual == expected, f"rollback succeeded; the cluster acknowledged {expected}, and the source has {actual}")


run_scenario(scenario)
