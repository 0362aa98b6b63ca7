"""CUT-8: the old source quickly applies a transaction that updates one keyless row 60,000 times."""

import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

ROW_COUNT = 60_000


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY)",
                 f"CREATE TABLE counter (id INT {'PRIMARY KEY' if IS_CONTROL else ''}, n INT)", "INSERT INTO counter VALUES (1, 0)",
                 "CREATE TRIGGER count_row AFTER INSERT ON t FOR EACH ROW UPDATE counter SET n = n + 1")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query(f"SET cte_max_recursion_depth = {ROW_COUNT}",
                           f"INSERT INTO d.t WITH RECURSIVE s (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {ROW_COUNT}) SELECT i FROM s")
    start_time = time.monotonic()
    result = cluster.run("migrate", "rollback", "--timeout", "60s", check=False, timeout=300)
    duration = time.monotonic() - start_time
    print(f"the rollback took {duration:.0f} s")
    expect(result.returncode == 0, result.stderr.strip())
    expect(source.query("SELECT n FROM d.counter") == [(ROW_COUNT,)], "the counter differs")


run_scenario(scenario)
