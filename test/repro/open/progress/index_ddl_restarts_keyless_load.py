"""MIG-6: index DDL never keeps the load from ending.

Trigger: the source adds or drops an index every 3 s on a keyless table with a JSON column, whose copy takes
20 s (a throttle stands for a large table). Control: no DDL.
Expected: the load ends within four times that duration.
Actual: each statement ends the read, the copied rows are discarded, and the table starts over without end.
docs/load.md says that the migration stops after ten such minutes.
Cause (documented): the table is one query, which yields to DDL (internal/migration/source/read.go:63), and a
keyless table with a JSON column cannot continue from its prefix (internal/migration/load/prefix.go).
"""
import itertools
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.audit (n INT, body BLOB, details JSON)", "SET cte_max_recursion_depth = 20000",
                 "INSERT INTO d.audit (n, body) WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 20000) "
                 "SELECT n, REPEAT(RANDOM_BYTES(1000), 4) FROM s")
    cluster.run("migrate", "start", "--source", source.url, "--max-rate", "4MB")
    deadline = time.monotonic() + 80
    for statement in itertools.cycle(["CREATE INDEX by_n ON d.audit (n)", "DROP INDEX by_n ON d.audit"]):
        time.sleep(3)
        migration = cluster.get_status()["migration"]
        if migration["phase"] == "following":
            return
        expect(time.monotonic() < deadline, f"after 80 s, {migration.get('load', {}).get('copied_rows')} of 20000 rows are copied")
        if not IS_CONTROL:
            source.query(statement)


run_scenario(scenario)
