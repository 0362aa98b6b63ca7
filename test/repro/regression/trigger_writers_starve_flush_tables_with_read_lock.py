"""TXN-9: FLUSH TABLES t WITH READ LOCK is never granted while overlapping transactions write a table that has a trigger.

Trigger: t has a BEFORE INSERT trigger. Each writer inserts before the previous one commits.
Control: t has no trigger.
Expected: as in MySQL and 96ea947, later writers queue behind the request, which is granted after the first writer's commit.
Before the fix: every later writer passes the request, which ends with error 1205.
"""
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario


def check_scenario() -> None:
    node = Cluster(1).nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, v INT)")
    if not IS_CONTROL:
        node.query("CREATE TRIGGER d.g BEFORE INSERT ON d.t FOR EACH ROW SET NEW.v = 2")
    previous, following = node.connect(), node.connect()
    query(previous, "BEGIN", "INSERT INTO d.t (v) VALUES (1)")
    executor, writer_count = ThreadPoolExecutor(2), 0
    request = executor.submit(node.query, "SET lock_wait_timeout = 5", "FLUSH TABLES d.t WITH READ LOCK", "UNLOCK TABLES")
    time.sleep(0.5)
    while not request.done():
        insertion = executor.submit(query, following, "BEGIN", "INSERT INTO d.t (v) VALUES (1)")
        writer_count += len(wait([insertion], timeout=1).done)
        query(previous, "COMMIT")
        insertion.result()
        previous, following = following, previous
        time.sleep(0.05)
    error = request.exception()
    expect(not isinstance(error, pymysql.MySQLError), f"{writer_count} later writers have passed the request, which got {error}")
    request.result()


run_scenario(check_scenario)
