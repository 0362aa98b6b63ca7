"""A READ ONLY transaction whose shared locks a leader change has released gets 1213, and never reads half of a later write."""
import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pymysql

from harness import Cluster, Server, expect, query, run_scenario

SNAPSHOT_READ = "SELECT n INTO @unused FROM t WHERE id = 3"
LOCKING_READS = "CALL read_row({})", "SELECT n INTO @n FROM t WHERE id = {} FOR SHARE"


def write_both_rows(node: Server) -> None:
    """Retries without a pause, so that it returns directly after the leader change."""
    with node.connect(database="d") as connection:
        while True:
            with contextlib.suppress(pymysql.OperationalError):
                query(connection, "BEGIN", "SELECT * FROM t FOR UPDATE NOWAIT", "UPDATE t SET n = n + 1", "COMMIT")
                return
            connection.ping(reconnect=False)


def read_second_row(connection: pymysql.Connection, statement: str, is_written: threading.Event) -> str:
    with connection:
        is_written.wait()
        try:
            return f"values {query(connection, statement.format(2), 'SELECT @first, @n')}"
        except pymysql.MySQLError as error:
            return f"error {error.args[0]}"


def check_scenario() -> None:
    cluster, failures = Cluster(), []
    cluster.get_leader().query(
        "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT t VALUES (1, 0), (2, 0), (3, 0)",
        f"CREATE PROCEDURE read_row(row_id INT) BEGIN SET @n = (SELECT n FROM t WHERE id = row_id); {SNAPSHOT_READ}; END")
    for role_index, role in enumerate(["former leader", "successor", "follower"]):
        nodes, is_written, outcomes = [cluster.get_leader(), *cluster.get_followers()], threading.Event(), {}
        with ThreadPoolExecutor(9) as executor:
            try:
                for preamble, first, second in itertools.product([SNAPSHOT_READ, "DO 0"], LOCKING_READS, LOCKING_READS):
                    connection = nodes[role_index].connect(database="d")
                    query(connection, "START TRANSACTION READ ONLY", preamble, first.format(1), "SET @first = @n")
                    outcomes[role, preamble, first, second] = executor.submit(read_second_row, connection, second, is_written)
                transfer = executor.submit(cluster.run, "member", "transfer-leader", nodes[1].address)
                write_both_rows(nodes[1])
            finally:
                is_written.set()
        transfer.result()
        failures += [f"{case}: {outcome.result()}" for case, outcome in outcomes.items() if outcome.result() != "error 1213"]
    expect(not failures, f"{len(failures)} cases did not get error 1213:\n" + "\n".join(failures))


run_scenario(check_scenario)
