"""A proxied autocommit UPDATE that waits for another connection's lock during a switch gets 1317 (cutover) or 1290 (rollback) instead of moving.

Promise: PROXY-1 (no error through cutover and rollback). Only the holder is unmovable (PROXY-3); the writer has no transaction, started
0.1 s before the command, and docs/proxy.md lists no such case. No fault, and no write is lost.
Cause: the drain stops waiting for the statement, the fence then kills or refuses it, and relayCommand (proxy/session.go) passes that refusal
on instead of repeating the unexecuted statement on the other side.
--control takes no lock.
"""

import concurrent.futures
import time

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def check_writes():
    source, cluster, failures = MySQL(), Cluster(), []
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY, n INT)", "INSERT INTO shop.t VALUES (1, 0)")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    cluster.run("migrate", "proxy", "--enable")
    pool, node = concurrent.futures.ThreadPoolExecutor(), cluster.get_leader()
    for command in "cutover", "rollback":
        holder = node.connect(user="admin", database="shop")
        if not IS_CONTROL:
            query(holder, "BEGIN", "SELECT * FROM t FOR UPDATE")
        time.sleep(1.5)
        write = pool.submit(query, node.connect(user="admin", database="shop"), "UPDATE t SET n = n + 1")
        time.sleep(0.1)
        cluster.run("migrate", command)
        if error := write.exception():
            failures.append(f"{command}: {error}")
    expect(not failures, "; ".join(failures))


run_scenario(check_writes)
