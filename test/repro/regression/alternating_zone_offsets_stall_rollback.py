"""CUT-8: a large delete of keyless rows in a named zone does not change the logged offset at each row."""

import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

ROW_COUNT = 60_000


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (n INT CHECK (n > 0), due TIMESTAMP NULL)", f"SET cte_max_recursion_depth = {ROW_COUNT}",
                 f"INSERT INTO d.t WITH RECURSIVE s (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {ROW_COUNT}) "
                 "SELECT i, IF(i % 2, '2020-01-01', '2020-07-01') FROM s")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query(f"SET time_zone = '{'+01:00' if IS_CONTROL else 'Europe/Berlin'}'", "DELETE FROM d.t")
    start_time = time.monotonic()
    result = cluster.run("migrate", "rollback", "--timeout", "60s", check=False, timeout=300)
    print(f"the rollback took {time.monotonic() - start_time:.0f} s")
    expect(result.returncode == 0, result.stderr.strip())
    expect(source.query("SELECT COUNT(*) FROM d.t") == [(0,)], "rows remain on the source")


run_scenario(scenario)
