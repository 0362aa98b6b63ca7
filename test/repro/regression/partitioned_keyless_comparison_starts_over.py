"""The comparison of a table with partitions and without a key saves progress, so index DDL or a leader change does not restart it.

The throttle stalls the comparison after a partition or 32 MiB. Control: no partitions.
"""
from harness import IS_CONTROL, Cluster, MySQL, Violation, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.log (id INT, body BLOB)" + ("" if IS_CONTROL else " PARTITION BY HASH (id) PARTITIONS 2"),
                 "INSERT INTO d.log WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 199) "
                 "SELECT a.n * 200 + b.n, REPEAT('x', 1000) FROM s a, s b")
    cluster.follow(source)
    cluster.run("migrate", "throttle", "--max-rate", "1KB")
    source.query("ALTER TABLE d.log ADD note INT")
    try:
        wait_until(lambda: cluster.get_status().get("migration", {}).get("compared_rows"), "saved progress", 20)
    except TimeoutError as error:
        raise Violation("the comparison has saved no progress") from error


run_scenario(scenario)
