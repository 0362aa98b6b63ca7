"""A rollback makes the source writable although it still had the fence of an abandoned attempt at the cutover."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    source.query("XA START 'x'", "INSERT INTO d.t VALUES (1)", "XA END 'x'", "XA PREPARE 'x'")
    attempt = ThreadPoolExecutor().submit(cluster.run, "migrate", "cutover", "--timeout=10s", check=False)
    wait_until(lambda: source.query("SELECT @@super_read_only") == [(1,)], "the fence")
    time.sleep(0.3)
    if not IS_CONTROL:
        source.kill()
    attempt.result()
    if not IS_CONTROL:
        cluster.run("migrate", "abort", "--source-is-stopped")
        source.start()
    source.query("XA COMMIT 'x'")
    cluster.run("migrate", "wait")
    cluster.run("migrate", "cutover")
    cluster.run("migrate", "rollback")
    expect(source.query("SELECT @@read_only, @@event_scheduler") == [(0, "ON")], "the source is still read-only, or its scheduler is off")


run_scenario(scenario)
