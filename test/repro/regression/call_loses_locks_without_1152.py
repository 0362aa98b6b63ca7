"""A session that loses its named locks and temporary tables during a CALL is closed."""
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
