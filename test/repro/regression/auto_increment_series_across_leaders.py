"""Concurrent sessions with different AUTO_INCREMENT series never get the ID of a committed row, despite rollbacks and leader changes.

A new leader may repeat an ID that only an uncommitted transaction had; see docs/reference/guarantees.md.
The script has no control.
"""

import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pymysql

from harness import Cluster, expect, query, run_scenario, wait_until


def insert_rows(cluster: Cluster, seed: int, issued_ids: list[int], committed_ids: list[int], stop_event: threading.Event) -> None:
    generator = random.Random(seed)
    while not stop_event.is_set():
        try:
            with generator.choice(cluster.nodes).connect() as connection:
                while not stop_event.is_set():
                    increment, row_count = generator.choice([1, 1, 2, 7, 1000, 65535]), generator.randint(1, 4)
                    query(connection, f"SET auto_increment_increment = {increment}, auto_increment_offset = {generator.randint(1, increment)}",
                          "BEGIN", "INSERT d.t VALUES " + ", ".join(["()"] * row_count))
                    row_ids = [connection.insert_id() + i * increment for i in range(row_count)]
                    issued_ids.extend(row_ids)
                    query(connection, completion := generator.choice(["COMMIT", "ROLLBACK"]))
                    if completion == "COMMIT":
                        committed_ids.extend(row_ids)
        except pymysql.MySQLError as error:
            expect(error.args[0] != 1062, f"a generated ID is a duplicate: {error}")
            time.sleep(0.05)


def get_term(cluster: Cluster) -> int:
    return wait_until(lambda: cluster.get_status().get("reporter", {}).get("term"), "a term")


def wait_for_ids(committed_ids: list[int]) -> None:
    expected_count = len(committed_ids) + 2000
    wait_until(lambda: len(committed_ids) >= expected_count, f"{expected_count} IDs")


def check_ids_of_one_term(cluster: Cluster, issued_ids: list[int], committed_ids: list[int]) -> None:
    """Waits for further IDs. Unless an election intervenes, they must be distinct, including those that were rolled back."""
    term = get_term(cluster)
    first_index = len(issued_ids)
    wait_for_ids(committed_ids)
    term_ids = issued_ids[first_index:]
    expect(len(set(term_ids)) == len(term_ids) or get_term(cluster) != term, f"the leader of term {term} issued an ID twice")


def check_scenario() -> None:
    cluster, issued_ids, committed_ids, stop_event = Cluster(3), [], [], threading.Event()
    cluster.nodes[0].query("CREATE DATABASE d", "CREATE TABLE d.t (id BIGINT AUTO_INCREMENT PRIMARY KEY)")
    with ThreadPoolExecutor(6) as executor:
        writers = [executor.submit(insert_rows, cluster, seed, issued_ids, committed_ids, stop_event) for seed in range(6)]
        try:
            wait_for_ids(committed_ids)
            first_leader_ids = issued_ids.copy()
            expect(len(set(first_leader_ids)) == len(first_leader_ids), "one leader issued an ID twice")
            for _ in range(3):
                check_ids_of_one_term(cluster, issued_ids, committed_ids)
                cluster.get_leader().kill()
                wait_for_ids(committed_ids)
                cluster.start()
        finally:
            stop_event.set()
    for writer in writers:
        writer.result()
    repeated_ids = [value for value, count in Counter(committed_ids).items() if count > 1]
    expect(not repeated_ids, f"of {len(committed_ids)} IDs, these were issued twice: {repeated_ids}")


run_scenario(check_scenario)
