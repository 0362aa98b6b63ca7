"""The comparison of a table without a key that is partitioned by KEY saves no progress, so it starts over at a leader change (K75).

The throttle stalls the comparison after a partition. Control: the table is partitioned by HASH.
"""
# Depends on timing.
from harness import IS_CONTROL, Cluster, MySQL, Violation, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", f"CREATE TABLE d.log (id INT, body BLOB) PARTITION BY {'HASH' if IS_CONTROL else 'KEY'} (id) PARTITIONS 2",
                 "INSERT INTO d.log WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 199) "
                 "SELECT a.n * 200 + b.n, REPEAT('x', 1000) FROM s a, s b")
    cluster.follow(source)
    cluster.run("migrate", "throttle", "--max-rate", "1KB")
    source.query("ALTER TABLE d.log ADD note INT")
    try:
        wait_until(lambda: cluster.get_status().get("migration", {}).get("compared_rows"), "saved progress", 8)
    except TimeoutError as error:
        raise Violation("the comparison has saved no progress in 8 s") from error


run_scenario(check_scenario)
