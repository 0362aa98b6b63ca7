"""A procedure that retries after 1213 ends when its node stops leading."""
import contextlib
import threading
import time

import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster()
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    blocker = leader.connect()
    query(blocker, "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 0)",
          """CREATE PROCEDURE increment() attempts: LOOP BEGIN
               DECLARE EXIT HANDLER FOR 1213 ROLLBACK;
               START TRANSACTION; UPDATE t SET n = n + 1 WHERE id = 1; COMMIT;
               LEAVE attempts;
             END; END LOOP""", "BEGIN", "SELECT * FROM t FOR UPDATE")

    def call_procedure() -> None:
        with contextlib.suppress(pymysql.MySQLError):
            leader.query("CALL d.increment()")

    call = threading.Thread(target=call_procedure, daemon=True)
    call.start()
    time.sleep(1.5)
    if not IS_CONTROL:
        cluster.run("member", "transfer-leader", follower.address)
    blocker.close()
    wait_until(lambda: leader.query("UPDATE d.t SET n = n + 1", "SELECT 1"), "a write through the same node")
    call.join(25)
    expect(not call.is_alive(), "CALL is still running 25 s after the cluster took writes to its row again")


run_scenario(scenario)
