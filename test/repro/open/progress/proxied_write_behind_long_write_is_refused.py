"""PROXY-1: a proxied autocommit UPDATE that waits for the lock of a direct client's long write gets error 1317 at a cutover.

Cause: the fence interrupts the statement, and the proxy cannot repeat it safely. Control: no lock.
"""
# Depends on timing.

import concurrent.futures
import time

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
        pool.submit(query, holder, "UPDATE t SET n = 1 + SLEEP(20)")
        wait_until(lambda: source.query("SELECT 1 FROM information_schema.PROCESSLIST WHERE STATE = 'User sleep'"), "the long write")
    write = pool.submit(query, node.connect(user="admin", database="shop"), "UPDATE t SET n = n + 1")
    time.sleep(0.1)
    cluster.run("migrate", "cutover", "--timeout=60s")
    expect(not write.exception(), f"the write failed: {write.exception()}")


run_scenario(check_writes)
