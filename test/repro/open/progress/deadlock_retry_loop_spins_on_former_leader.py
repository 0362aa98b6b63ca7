"""CLIENT-3, CLIENT-2: a statement that is in flight during a leader change gets an answer or an error within 20 s.

Trigger: a procedure repeats its transaction after a deadlock (a handler for 1213), and is waiting for a row lock on the leader
when `member transfer-leader` runs.
Control: no leader change.
Expected: the CALL ends, with success or an error such as 1180.
Actual: it keeps retrying on the former leader although the cluster is healthy and the row is free.
Cause (proven): a CALL cannot leave its node, yet internal/sql/engine/transaction.go:160 turns "not the leader" into 1213 for each
new transaction, and internal/sql/engine/condition.go:45 lets handlers catch that.
"""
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
