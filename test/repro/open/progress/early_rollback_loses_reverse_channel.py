"""CUT-8, CUT-3: after an aborted rollback, a later one succeeds.

Trigger: `migrate rollback` arrives in the first milliseconds of the phase `completed`. No fault.
Control: it starts a second after the cutover has returned.
Expected: that rollback or a repetition succeeds.
Actual: it is aborted because the channel does not exist yet, and every later one fails with "the reverse stream is not running".
Cause (lead): internal/migration/reverse.go, startReverseStream, never creates the channel after that abort.
"""
import time
from concurrent.futures import Future, ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def request_rollbacks(cluster: Cluster, cutover: Future) -> None:
    while not cutover.done():
        cluster.run("migrate", "rollback", "--timeout", "5s", check=False)


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    for cycle in range(30):
        with ThreadPoolExecutor() as pool:
            cutover = pool.submit(cluster.run, "migrate", "cutover", check=False)
            for _ in range(0 if IS_CONTROL else 4):
                pool.submit(request_rollbacks, cluster, cutover)
        time.sleep(1)
        for _ in range(3):
            result = cluster.run("migrate", "rollback", "--timeout", "10s", check=False)
            if result.returncode == 0:
                break
        expect(result.returncode == 0, f"after cutover {cycle + 1}, three rollbacks failed: {result.stderr.strip()}")


run_scenario(scenario)
