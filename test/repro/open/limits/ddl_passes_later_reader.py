"""K33, K109: DDL waits for only two rounds of readers, so a third transaction can lose a column that it has read, or get error 1412.

MySQL would have delayed the second and third reader instead.
Control: the transaction reads in the second round.
"""
# Depends on timing.
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario


def check_scenario() -> None:
    node = Cluster(1).nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT)")
    first, second, third = (node.connect(database="d") for _ in range(3))
    query(first, "BEGIN", "TABLE t")
    alteration = ThreadPoolExecutor(1).submit(node.query, "ALTER TABLE d.t DROP n")
    time.sleep(1)
    query(second, "BEGIN", "TABLE t")
    if not IS_CONTROL:
        query(first, "COMMIT")
        time.sleep(1)
    query(third, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN", "SELECT n FROM t")
    query(first, "COMMIT")
    query(second, "COMMIT")
    wait([alteration], timeout=2)
    try:
        query(third, "SELECT n FROM t")
    except pymysql.MySQLError as error:
        expect(False, f"the second read of the transaction gives {error}")
    finally:
        third.close()


run_scenario(check_scenario)
