"""A planned leader change fails a young transaction if COMMIT AND CHAIN in a procedure has started it (K112).
It gets error 1213, or 1180 during its commit.

Control: the client sends COMMIT and BEGIN.
"""
# Depends on timing.
import concurrent.futures
import time

import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario


def check_scenario() -> None:
    cluster = Cluster()
    leader = cluster.get_leader()
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY)", "CREATE PROCEDURE d.commit_and_chain() COMMIT AND CHAIN")
    connection, errors = leader.connect(), []
    query(connection, "BEGIN", "INSERT INTO d.t VALUES ()")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        transfer = executor.submit(cluster.run, "member", "transfer-leader")
        start_time = time.monotonic()
        while not transfer.done():
            previous_start_time, start_time = start_time, time.monotonic()
            try:
                query(connection, "INSERT INTO d.t VALUES ()", *(["COMMIT", "BEGIN"] if IS_CONTROL else ["CALL d.commit_and_chain()"]))
            except pymysql.MySQLError as error:
                if start_time - previous_start_time < 0.5:
                    errors.append(error.args)
        transfer.result()
    expect(not errors, f"a transaction that was under 0.5 s old got {errors}")


run_scenario(check_scenario)
