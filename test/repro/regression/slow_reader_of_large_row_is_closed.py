"""net_write_timeout does not close a client that reads a large row slowly."""
import time

from harness import IS_CONTROL, Cluster, expect, query, run_scenario

COM_QUERY, TOTAL_SIZE, CHUNK_SIZE = 3, 15_000_000, 50_000


def scenario() -> None:
    connection, row_count = Cluster(1).get_leader().connect(), 500 if IS_CONTROL else 1
    query(connection, "CREATE DATABASE d", "CREATE TABLE d.t (b LONGBLOB)", "SET net_write_timeout = 5",
          "INSERT INTO d.t VALUES " + ", ".join([f"(REPEAT('a', {TOTAL_SIZE // row_count}))"] * row_count))
    connection._execute_command(COM_QUERY, "SELECT b FROM d.t")
    received_size = 0
    while received_size < TOTAL_SIZE and (chunk := connection._rfile.read(CHUNK_SIZE)):
        received_size += len(chunk)
        time.sleep(0.03)
    expect(received_size >= TOTAL_SIZE, f"a client that read every 30 ms was closed after {received_size} of {TOTAL_SIZE} bytes")


run_scenario(scenario)
