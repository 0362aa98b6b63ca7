"""MIG-6: index DDL never keeps a cutover from ending. docs/migration.md: a leader change loses no progress of the comparison.

Harm: progress
Regression: yes
Trigger: a loaded table has no key, and its first comparison takes 12 s (a throttle stands for its size). The source
creates and drops an index on it every 3.5 s. With --leader, the leader is killed every 12 s instead.
Expected: the cutover succeeds within its timeout of 60 s.
Actual: each interruption restarts the scan at row 0, so no cutover can begin while it recurs: "continues after 0 rows".
Control: the table has a primary key.
Cause: a cutover requires a scan of every copied table. The load resumes a table without a key after its copied prefix, but
internal/migration/verify reads it in one query, which yields to any DDL and saves no progress.
"""
import subprocess
import sys
import threading

from harness import IS_CONTROL, Cluster, MySQL, Violation, expect, run_scenario


def scenario() -> None:
    kills_leader = "--leader" in sys.argv
    source, cluster = MySQL(), Cluster(3 if kills_leader else 1)
    source.query("CREATE DATABASE d", f"CREATE TABLE d.log (id INT {'PRIMARY KEY' if IS_CONTROL else ''}, status TINYINT, body BLOB)",
                 "SET cte_max_recursion_depth = 60000",
                 "INSERT INTO d.log WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 60000) SELECT n, 1, RANDOM_BYTES(1000) FROM s")
    cluster.follow(source)
    cluster.run("migrate", "throttle", "--max-rate", "5MB")
    is_done = threading.Event()

    def interrupt_comparison() -> None:
        while not is_done.wait(12 if kills_leader else 3.5):
            if kills_leader:
                leader = cluster.get_leader()
                leader.kill()
                leader.start()
            else:
                source.query("CREATE INDEX by_status ON d.log (status)", "DROP INDEX by_status ON d.log")

    thread = threading.Thread(target=interrupt_comparison, daemon=True)
    thread.start()
    try:
        result = cluster.run("migrate", "cutover", "--timeout", "60s", check=False, timeout=100)
    except subprocess.TimeoutExpired:
        raise Violation(f"no cutover after 100 s; unchecked: {cluster.get_status().get('migration', {}).get('unchecked_tables')}") from None
    finally:
        is_done.set()
        thread.join()
    expect("has not finished" not in result.stderr, " ".join(result.stderr.split())[-600:])
    assert result.returncode == 0, result.stderr


run_scenario(scenario)
