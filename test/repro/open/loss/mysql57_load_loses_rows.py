"""P2, F2, MIG-3: a load beside a source that keeps writing copies every row.

Trigger: the source is MySQL 5.7.20, and during the load it inserts some hundred adjacent keys ahead of the scan, as any table
with a key like (warehouse, sequence number) gets. No fault, DDL or exclusion is needed; --max-rate only stands in for a large table.
Control: the same inserts follow the load.
Expected: the cluster has all rows, or `start`, `wait` or `cutover` refuses.
Actual: thousands of rows that existed before the load are missing, and the cutover succeeds. Only a manual `migrate verify` finds it.
Cause (proven): internal/migration/scan/range_query.go:129 takes a result shorter than its LIMIT as the end of the key range.
MySQL 5.7.20, which internal/migration/preflight/server.go:20 accepts, ends a range scan early and without an error once it has skipped
many rows that its snapshot cannot see. On the bare server, `WHERE (w > 1) OR (w = 1 AND n >= 2980) ORDER BY w, n LIMIT 50` returns 21
of 50 rows, and after `id >= a AND id < b LIMIT k` the next scan of that table returns one row, and a key of one column lost rows too.
A stale prebuilt->m_end_range in InnoDB is the likely defect (a lead), and the first fixed version is unknown.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

WAREHOUSE_COUNT = 8


def insert_orders(source: MySQL, numbers: range) -> None:
    for warehouse in range(WAREHOUSE_COUNT):
        source.query("INSERT INTO d.orders VALUES " + ", ".join(f"({warehouse}, {number}, 1)" for number in numbers))


def scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (warehouse INT, number INT, total INT, PRIMARY KEY (warehouse, number))")
    insert_orders(source, range(3000))
    if cluster.run("migrate", "start", "--source", source.url, "--max-rate", "30KB", check=False).returncode:
        return
    wait_until(lambda: cluster.get_status()["migration"].get("load", {}).get("read_rows"), "the first rows")
    if IS_CONTROL:
        cluster.run("migrate", "wait")
    insert_orders(source, range(3000, 5000))
    for command in (["wait"], ["cutover", "--source-restarts-read-only", "--no-reverse-stream"]):
        if cluster.run("migrate", *command, check=IS_CONTROL).returncode:
            return
    expected, actual = (server.query("SELECT COUNT(*) FROM d.orders")[0][0] for server in (source, cluster.get_leader()))
    expect(actual == expected, f"after the cutover the cluster has {actual} of {expected} rows")


run_scenario(scenario)
