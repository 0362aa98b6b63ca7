"""The load of a keyless table with a JSON column ends despite recurring index DDL."""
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
