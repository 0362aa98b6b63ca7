"""PROXY-1: a proxied UPDATE gets error 1317 at a cutover if it waits for a direct client's transaction that is running a long write.

Control: no lock.
"""
# Depends on timing.
import concurrent.futures

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until


def check_write() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)", "INSERT INTO d.t VALUES (1, 0)")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    cluster.run("migrate", "proxy", "--enable")
    executor = concurrent.futures.ThreadPoolExecutor()
    if not IS_CONTROL:
        executor.submit(source.query, "BEGIN", "UPDATE d.t SET n = 1 + SLEEP(8)")
        wait_until(lambda: source.query("SELECT 1 FROM information_schema.PROCESSLIST WHERE STATE = 'User sleep'"), "the long write")
    write = executor.submit(query, cluster.nodes[0].connect(user="admin"), "UPDATE d.t SET n = n + 1")
    wait_until(lambda: write.done() or source.query("SELECT 1 FROM performance_schema.data_lock_waits"), "the proxied write")
    cluster.run("migrate", "cutover", "--timeout=60s")
    expect(not write.exception(), f"the write failed: {write.exception()}")


run_scenario(check_write)
