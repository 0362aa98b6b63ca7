"""PROXY-1: a proxied autocommit UPDATE that waits for the lock of a direct client's long write must not get error 1317 at a cutover.

Control: no lock.
"""
import concurrent.futures

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until


def check_writes():
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY, n INT)", "INSERT INTO shop.t VALUES (1, 0)")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    cluster.run("migrate", "proxy", "--enable")
    pool, node = concurrent.futures.ThreadPoolExecutor(), cluster.get_leader()
    holder = source.connect(database="shop")
    if not IS_CONTROL:
        pool.submit(query, holder, "UPDATE t SET n = 1 + SLEEP(6)")
        wait_until(lambda: source.query("SELECT 1 FROM information_schema.PROCESSLIST WHERE STATE = 'User sleep'"), "the long write")
    write = pool.submit(query, node.connect(user="admin", database="shop"), "UPDATE t SET n = n + 1")
    wait_until(lambda: write.done() or source.query("SELECT 1 FROM performance_schema.data_lock_waits"), "the proxied write")
    cluster.run("migrate", "cutover", "--timeout=60s")
    expect(not write.exception(), f"the write failed: {write.exception()}")


run_scenario(check_writes)
