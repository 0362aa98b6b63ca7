"""TXN-11, DDL-8: a session that loses named locks or temporary tables to a leader change gets 1152, and its connection closes.

Trigger: a connection to the leader holds GET_LOCK and a temporary table, and is inside a CALL during `member transfer-leader`.
Control: the connection is idle during the transfer.
Expected: error 1152 or a closed connection before the next write.
Actual: CALL gets 1213 ("retry the transaction"), or nothing if the procedure has a handler, and the connection stays open.
A second session gets the same named lock, and the first one's DELETE of its temporary table empties the permanent table of that name.
Cause (proven): Session.Err (internal/txn/session.go:72) drops the locks and reports that once, as 1213. internal/server/session.go:163
then sees no locks, and clears lockLeadership without testing whether they were lost.
"""
import time
from concurrent.futures import ThreadPoolExecutor

import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster()
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    holder = leader.connect()
    query(holder, "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)",
          "CREATE PROCEDURE run_job() BEGIN DO SLEEP(6); SELECT COUNT(*) INTO @count FROM t; END",
          "CREATE TEMPORARY TABLE t (id INT PRIMARY KEY)", "SELECT GET_LOCK('job', 0)")
    with ThreadPoolExecutor() as pool:
        call = pool.submit(query, holder, "DO 0" if IS_CONTROL else "CALL run_job()")
        time.sleep(0.5)
        cluster.run("member", "transfer-leader", follower.address)
        wait_until(lambda: cluster.get_leader() is not leader, "the new leader")
        print("CALL:", call.exception())
    is_taken_by_other = follower.query("SELECT GET_LOCK('job', 0)") == [(1,)]
    try:
        query(holder, "DELETE FROM t")
    except pymysql.MySQLError as error:
        print("DELETE:", error)
        return
    rows = follower.query("SELECT * FROM d.t")
    expect(not is_taken_by_other and len(rows) == 2,
           f"the session went on without 1152; another session got its lock: {is_taken_by_other}; the permanent table now has {rows}")


run_scenario(scenario)
