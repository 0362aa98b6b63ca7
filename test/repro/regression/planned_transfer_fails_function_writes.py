"""A planned leader change fails no query that writes through a stored function."""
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
