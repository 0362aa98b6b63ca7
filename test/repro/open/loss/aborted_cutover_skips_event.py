"""CUT-2, EVENT-3: after an aborted cutover "the source is as it was before".

Trigger: a daily event on the source is due during a cutover attempt that times out behind a long write.
Control: the same write without the attempt.
Expected: the event runs once, or the command names the skipped run.
Actual: it runs on neither side, and the command says that the source is as it was before.
docs/events.md states the skip.
Cause (proven): internal/migration/events.go:77 stops the scheduler for the whole attempt, and
finishAbortedCutover (internal/migration/cutover.go:317) neither runs nor reports the times in between.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.runs (id INT AUTO_INCREMENT PRIMARY KEY)", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    source.query("CREATE EVENT d.billing ON SCHEDULE EVERY 1 DAY STARTS NOW() + INTERVAL 6 SECOND DO INSERT INTO d.runs VALUES ()")
    write = ThreadPoolExecutor().submit(source.query, "INSERT INTO d.t VALUES (SLEEP(16))")
    if not IS_CONTROL:
        result = cluster.run("migrate", "cutover", "--timeout", "9s", check=False)
        print(result.stderr)
        if "billing" in result.stdout + result.stderr:
            return
    write.result()
    time.sleep(3)
    counts = [len(server.query("SELECT * FROM d.runs")) for server in (source, cluster.nodes[0])]
    expect(counts == [1, 1], f"the day's run is missing: {counts[0]} rows on the source, {counts[1]} on the cluster")


run_scenario(scenario)
