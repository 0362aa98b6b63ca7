"""A planned leader change fails no young READ ONLY transaction whose stored program reads its snapshot and takes row locks.

--control takes the lock outside a program.
"""
import time
from concurrent.futures import ThreadPoolExecutor

import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario

LOCKING_READ = "SELECT * FROM d.t FOR SHARE" if IS_CONTROL else "CALL d.read_both()"


def check_scenario() -> None:
    cluster = Cluster()
    cluster.get_leader().query("CREATE DATABASE d", "CREATE TABLE d.t SELECT 1 AS n",
                               "CREATE PROCEDURE d.read_both() BEGIN SET @n = (SELECT n FROM d.t); SELECT n INTO @old FROM d.t; END")
    successor, follower = cluster.get_followers()
    with follower.connect() as connection, ThreadPoolExecutor(1) as executor:
        transfer = executor.submit(cluster.run, "member", "transfer-leader", successor.address)
        while not transfer.done():
            start_time = time.monotonic()
            try:
                query(connection, "START TRANSACTION READ ONLY", "TABLE d.t", LOCKING_READ, "DO SLEEP(0.3)", LOCKING_READ, "COMMIT")
            except pymysql.MySQLError as error:
                expect(time.monotonic() - start_time > 1, f"a young transaction failed: {error}")
        transfer.result()


run_scenario(check_scenario)
