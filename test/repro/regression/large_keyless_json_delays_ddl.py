"""DDL on the source does not wait for the load.

Trigger: a table without a key, whose statistics show over 256 MiB, has a JSON document with four million values.
Control: its statistics show its true size.
Actual: DDL, and each query behind it, waits until the source has listed the document's types.
Cause: that query ignores KILL, and the alternative scans the table hundreds of times; see journal/bugs-load.md#mysql57-keyless-json-stops-load.
"""
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

TYPE_QUERIES = "SELECT 1 FROM information_schema.PROCESSLIST WHERE info LIKE 'SELECT %JSON_TYPE%t.`body`%' AND id <> CONNECTION_ID()"


def scenario(page_count: int = 20000) -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (body JSON) STATS_AUTO_RECALC = 0", "INSERT INTO d.t VALUES (CONCAT('[', REPEAT('[1],', 2000000), '1]'))")
    if not IS_CONTROL:
        source.query(f"UPDATE mysql.innodb_table_stats SET clustered_index_size = {page_count} WHERE table_name = 't'", "FLUSH TABLES d.t")
    cluster.run("migrate", "start", "--source", source.url)
    wait_until(lambda: source.query(TYPE_QUERIES) or cluster.get_status()["migration"]["phase"] == "following", "the load's read")
    time.sleep(1)
    start_time = time.monotonic()
    source.query("ALTER TABLE d.t ADD note INT")
    duration = time.monotonic() - start_time
    expect(duration < 3, f"DDL on the source waited {duration:.1f} s")


if __name__ == "__main__":
    run_scenario(scenario)
