"""events.md: after an abort, only the last missed time of an event runs late. An event gets several late runs, which all start at once.

Trigger: the scheduler was off for a whole interval, and more times pass while the leader creates the late runs over a slow link.
The scheduler stays off for as long as they do. The fault suite reports such runs as repeated.
Control: the scheduler was off for less than an interval, and the link is fast.
"""
# Depends on timing.
import concurrent.futures
import re
import time
from collections import Counter

from harness import IS_CONTROL, Cluster, Link, MySQL, expect, query, run_scenario, wait_until

EVENT_COUNT = INTERVAL_SECONDS = 10


def check_late_runs() -> None:
    source, cluster = MySQL(["general_log=ON", "log_output=TABLE"]), Cluster(1)
    link, start_time = Link(source.port), int(time.time())
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", *(
        f"CREATE EVENT d.e{index} ON SCHEDULE EVERY {INTERVAL_SECONDS} SECOND STARTS FROM_UNIXTIME({start_time + index}) DO DO 1" for index in range(EVENT_COUNT)))
    cluster.run("migrate", "start", "--source", source.url.replace(str(source.port), str(link.port)))
    cluster.run("migrate", "wait")
    cluster.run("migrate", "verify")
    holder = source.connect()
    query(holder, "LOCK TABLES d.t WRITE")
    executor = concurrent.futures.ThreadPoolExecutor()
    executor.submit(cluster.run, "migrate", "cutover", "--timeout", "60s", check=False)
    wait_until(lambda: source.query("SELECT 1 WHERE @@event_scheduler = 'OFF'"), "the attempt")
    time.sleep(2 if IS_CONTROL else INTERVAL_SECONDS + 1)
    link.delay_seconds = 0 if IS_CONTROL else 0.01
    cluster.run("migrate", "abort", check=False)
    wait_until(lambda: source.query("SELECT 1 WHERE @@event_scheduler = 'ON'"), "the scheduler")
    statements = source.query("SELECT CONVERT(argument USING utf8mb4) FROM mysql.general_log WHERE argument LIKE 'CREATE%EVENT%transload_late_%'")
    late_runs = {re.search(r"transload_late_\w+", statement)[0] for statement, in statements}
    run_counts = Counter(name.rpartition("_")[2] for name in late_runs)
    expect(max(run_counts.values()) == 1, f"the counts of late runs by event are {sorted(run_counts.values())}")


run_scenario(check_late_runs)
