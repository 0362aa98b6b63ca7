"""DDL passes a transaction whose node does not answer the leader, and the transaction's next read gets error 1412. MySQL delays the DDL (K109).

Control: the node keeps answering.
"""
# Depends on timing.
import concurrent.futures

import pymysql

from harness import IS_CONTROL, Cluster, Violation, query, run_scenario, wait_until


def check_scenario() -> None:
    cluster = Cluster()
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (n INT)", "CREATE TABLE d.u (n INT)")
    with concurrent.futures.ThreadPoolExecutor() as executor, follower.connect() as reader:
        query(reader, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "START TRANSACTION READ ONLY", "TABLE d.t")
        if not IS_CONTROL:
            follower.pause()
        rename = executor.submit(leader.query, "RENAME TABLE d.t TO d.old, d.u TO d.t")
        concurrent.futures.wait([rename], timeout=2 if IS_CONTROL else 10)
        follower.resume()
        wait_until(lambda: follower.query("SHOW DATABASES"), "the follower")
        try:
            query(reader, "TABLE d.t")
        except pymysql.MySQLError as error:
            if error.args[0] != 1412:
                raise
            raise Violation(f"the second read got {error}") from error


run_scenario(check_scenario)
