"""A planned leader change fails a young, open transaction on a follower if it read its commit ID directly after BEGIN.

The follower acknowledges BEGIN without telling the leader, so the leader does not wait for the transaction. Its UPDATE succeeds on the
new leader, which then rejects the COMMIT with error 1213 because the ID has the previous term.

CLIENT-1: a planned leader change fails no transaction younger than two election timeouts; open transactions finish first.
Control: the transaction reads its ID after the UPDATE. With --on-leader the client is connected to the leader, which also passes.
"""
import concurrent.futures
import sys
import time

import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario

ELECTION_TIMEOUT_SECONDS = 2
UPDATE = "UPDATE d.accounts SET balance = balance + 1 WHERE id = 1"


def check_scenario() -> None:
    cluster = Cluster(3, [f"--election-timeout={ELECTION_TIMEOUT_SECONDS}s"])
    node = cluster.get_leader() if "--on-leader" in sys.argv else cluster.get_followers()[0]
    with node.connect() as connection, concurrent.futures.ThreadPoolExecutor() as executor:
        query(connection, "CREATE DATABASE d", "CREATE TABLE d.accounts (id INT PRIMARY KEY, balance INT)", "INSERT INTO d.accounts VALUES (1, 0)")
        statements = [UPDATE, "TRANSLOAD COMMIT ID"] if IS_CONTROL else ["TRANSLOAD COMMIT ID", UPDATE]
        start_time = time.monotonic()
        query(connection, "BEGIN", statements[0])
        transfer = executor.submit(cluster.run, "member", "transfer-leader")
        concurrent.futures.wait([transfer], timeout=ELECTION_TIMEOUT_SECONDS)
        failure = None
        try:
            query(connection, statements[1], "COMMIT")
        except pymysql.MySQLError as error:
            failure = error
        age_seconds = time.monotonic() - start_time
        transfer.result()
    if age_seconds >= 2 * ELECTION_TIMEOUT_SECONDS:
        raise RuntimeError(f"the transaction took {age_seconds:.2f} s, so the promise does not cover it")
    expect(failure is None, f"a transaction of age {age_seconds:.2f} s got {failure}")


run_scenario(check_scenario)
