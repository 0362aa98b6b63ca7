"""A planned leader change fails no write through a follower whose round trip to the leader exceeds 100 ms."""
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pymysql

from harness import IS_CONTROL, Cluster, Server, expect, query, run_scenario, wait_until


def insert_rows(node: Server, outcomes: list[tuple], is_done: threading.Event) -> None:
    """Appends the error of each INSERT to outcomes, or an empty tuple after a success."""
    with node.connect() as connection:
        while not is_done.is_set():
            try:
                query(connection, "INSERT d.t VALUES ()")
                outcomes.append(())
            except pymysql.MySQLError as error:
                outcomes.append(error.args)


def wait_for_outcomes(outcomes: list[tuple]) -> None:
    expected_count = len(outcomes) + 24
    wait_until(lambda: len(outcomes) >= expected_count, f"{expected_count} outcomes")


def check_scenario() -> None:
    cluster, outcomes, is_done = Cluster(with_links=True), [], threading.Event()
    cluster.get_leader().query("CREATE DATABASE d", "CREATE TABLE d.t (id SERIAL PRIMARY KEY)")
    leader, (successor, distant) = cluster.get_leader(), cluster.get_followers()
    # The follower learns of a new leader at once, and only the connections that it opens are slow.
    for (dialer_index, _), link in cluster.links.items():
        if cluster.nodes[dialer_index] is distant and not IS_CONTROL:
            link.delay_seconds = 0.15
    with ThreadPoolExecutor(8) as executor:
        writers = [executor.submit(insert_rows, distant, outcomes, is_done) for _ in range(8)]
        try:
            for target in (successor, leader) * 2:
                wait_for_outcomes(outcomes)
                cluster.run("member", "transfer-leader", target.address)
            wait_for_outcomes(outcomes)
            leader.kill(signal.SIGTERM)
            wait_for_outcomes(outcomes)
        finally:
            is_done.set()
    for writer in writers:
        writer.result()
    expect(not any(outcomes), f"{sum(map(bool, outcomes))} of {len(outcomes)} writes failed: {set(filter(None, outcomes))}")
    [(row_count,)] = successor.query("SELECT COUNT(*) FROM d.t")
    expect(row_count == len(outcomes), f"row_count: expected {len(outcomes)}, actual {row_count}")


run_scenario(check_scenario)
