"""PROXY-1: a proxied autocommit UPDATE that waits for the lock of a direct client's long read gets error 1317 at a cutover.

The cutover must end that client's transaction before the fence. Control: no lock.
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
        query(holder, "BEGIN", "SELECT * FROM t FOR UPDATE")
        pool.submit(query, holder, "DO SLEEP(100)")
    write = pool.submit(query, node.connect(user="admin", database="shop"), "UPDATE t SET n = n + 1")
    wait_until(lambda: IS_CONTROL or source.query("TABLE performance_schema.data_lock_waits"), "the row lock wait")
    cluster.run("migrate", "cutover")
    expect(not write.exception(), f"the write failed: {write.exception()}")


run_scenario(check_writes)
