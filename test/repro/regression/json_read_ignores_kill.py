"""DDL on the source does not wait for the load's query for the types of a large JSON document."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until

LONG_READS = "SELECT 1 FROM performance_schema.events_statements_current WHERE sql_text LIKE 'SELECT %t.`body`%' AND end_event_id IS NULL AND timer_wait > 7e11"


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", f"CREATE TABLE d.t (id INT PRIMARY KEY, body {'LONGTEXT' if IS_CONTROL else 'JSON'})",
                 "INSERT INTO d.t VALUES (1, CONCAT('[', REPEAT('[1],', 1000000), '1]'))")
    cluster.run("migrate", "start", "--source", source.url)
    wait_until(lambda: source.query(LONG_READS) or cluster.get_status()["migration"]["phase"] == "following", "the load's read")
    if "--crash" in sys.argv:
        cluster.nodes[0].kill()
    ThreadPoolExecutor().submit(source.query, "ALTER TABLE d.t ADD note INT")
    time.sleep(0.2)
    start_time = time.monotonic()
    source.query("SELECT id FROM d.t")
    duration = time.monotonic() - start_time
    expect(duration < 3, f"a read on the source waited {duration:.1f} s")


run_scenario(scenario)
