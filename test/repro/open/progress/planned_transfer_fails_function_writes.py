"""CLIENT-1: a planned leader change fails no transaction younger than 1 s.

Trigger: `member transfer-leader` while clients run `SELECT next_value()` under autocommit, a stored function that writes.
Control: the same UPDATE as a plain statement.
Expected: no error.
Actual: statements that are some milliseconds old fail with 1213 (64 to 76 in 15 transfers).
Cause (proven): internal/server/session.go:143 pauses and waits for a statement only if its own text needs the leader, so a
query that writes through a function starts and runs during the handover.
"""
import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pymysql

from harness import IS_CONTROL, Cluster, Server, expect, query, run_scenario

UPDATE = "UPDATE d.sequences SET value = LAST_INSERT_ID(value + 1) WHERE id = 1"


def collect_errors(node: Server, is_done: threading.Event) -> list[int]:
    connection, error_numbers = node.connect(), []
    while not is_done.is_set():
        started_at = time.monotonic()
        try:
            query(connection, UPDATE if IS_CONTROL else "SELECT d.next_value()")
        except pymysql.MySQLError as error:
            if time.monotonic() - started_at < 0.5:
                error_numbers.append(error.args[0])
    return error_numbers


def scenario() -> None:
    cluster, is_done = Cluster(), threading.Event()
    cluster.get_leader().query(
        "CREATE DATABASE d", "CREATE TABLE d.sequences (id INT PRIMARY KEY, value BIGINT)", "INSERT INTO d.sequences VALUES (1, 0)",
        f"CREATE FUNCTION d.next_value() RETURNS BIGINT MODIFIES SQL DATA BEGIN {UPDATE}; RETURN LAST_INSERT_ID(); END")
    with ThreadPoolExecutor(9) as pool:
        clients = [pool.submit(collect_errors, node, is_done) for node in cluster.nodes * 3]
        try:
            for _ in range(15):
                time.sleep(0.5)
                cluster.run("member", "transfer-leader")
        finally:
            is_done.set()
    errors = collections.Counter(number for client in clients for number in client.result())
    expect(not errors, f"young statements failed in 15 planned leader changes, by error: {dict(errors)}")


run_scenario(scenario)
