"""A planned leader change fails no short transaction that was started by COMMIT AND CHAIN."""
import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pymysql

from harness import IS_CONTROL, Cluster, Server, expect, query, run_scenario


def collect_errors(node: Server, is_done: threading.Event) -> list[int]:
    connection, error_numbers, started_at = node.connect(autocommit=False), [], time.monotonic()
    while not is_done.is_set():
        previous_started_at, started_at = started_at, time.monotonic()
        try:
            query(connection, "INSERT INTO d.t VALUES ()", *(["COMMIT", "BEGIN"] if IS_CONTROL else ["COMMIT AND CHAIN"]))
        except pymysql.MySQLError as error:
            if time.monotonic() - previous_started_at < 0.5:
                error_numbers.append(error.args[0])
    return error_numbers


def scenario() -> None:
    cluster, is_done = Cluster(), threading.Event()
    cluster.get_leader().query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY)")
    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(collect_errors, node, is_done) for node in cluster.nodes]
        try:
            for _ in range(4):
                time.sleep(2)
                cluster.run("member", "transfer-leader")
        finally:
            is_done.set()
    errors = collections.Counter(number for client in clients for number in client.result())
    expect(not errors, f"young transactions failed in 4 planned leader changes, by error: {dict(errors)}")


run_scenario(scenario)
