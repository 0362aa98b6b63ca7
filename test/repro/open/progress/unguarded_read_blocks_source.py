"""P10: outside a cutover or rollback, no fault of the cluster blocks the source's application over 2 s.

Trigger: the migration's account has the MAX_USER_CONNECTIONS that the preflight asks for. The leader
is killed while its load reads keyless tables with large JSON documents, so its queries send nothing
for a while. DDL then waits for them, and the application behind the DDL. Control: no connection limit.
Expected: every read of the application ends within 2 s (4 s here, for a busy machine).
Actual: it waits until the orphaned query has run to its end.
Cause (proven): internal/migration/source/read.go:157 runs a query without a time limit and without a
guard session if no connection is left, and the load itself uses the connections up.
"""
import re
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario

TABLES = [f"d.t{index}" for index in range(4)]


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", f"CREATE USER mover IDENTIFIED BY '{PASSWORD}' WITH MAX_USER_CONNECTIONS 5", "GRANT ALL ON *.* TO mover")
    for table in TABLES:
        source.query(f"CREATE TABLE {table} (body JSON)", f"INSERT INTO {table} VALUES (CONCAT('[', REPEAT('[1],', 1000000), '1]'))")
    url = source.url.replace("admin", "mover") + "?health-throttle=off"
    report = cluster.run("migrate", "check", "--source", url, check=False)
    required_count = re.search(r"the load needs (\d+)", report.stdout + report.stderr)[1]
    source.query(f"ALTER USER mover WITH MAX_USER_CONNECTIONS {0 if IS_CONTROL else required_count}")
    cluster.run("migrate", "start", "--source", url)
    running_reads = "SELECT id FROM information_schema.processlist WHERE user = 'mover' AND info LIKE '%FROM `d`.`t%' AND info NOT LIKE '%MAX_EXECUTION_TIME%'"
    # These queries obey KILL only in their first 0.2 s; see json_read_ignores_kill.py.
    monitor, deadline = source.connect(), time.monotonic() + 20
    while len(query(monitor, running_reads)) < len(TABLES) and time.monotonic() < deadline:
        time.sleep(0.002)
    cluster.nodes[0].kill()
    pool = ThreadPoolExecutor(2 * len(TABLES))

    def measure_wait(table: str) -> float:
        pool.submit(source.query, f"ALTER TABLE {table} ADD note INT")
        time.sleep(0.2)
        start_time = time.monotonic()
        source.query(f"SELECT COUNT(*) FROM {table}")
        return round(time.monotonic() - start_time, 1)

    waits = list(pool.map(measure_wait, TABLES))
    print("seconds waited:", waits)
    expect(max(waits) < 4, f"after the leader's crash, reads on the source waited {waits} s")


run_scenario(scenario)
