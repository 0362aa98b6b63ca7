"""LIMIT-6, SQL-6: net_write_timeout closes only a client that does not read, as in MySQL.

Trigger: a client reads steadily, but needs longer than net_write_timeout for one large row. Control: as many bytes in small rows.
Expected: it gets the whole result, as from MySQL. Actual: the connection is closed within the row.
Cause (proven by reading): internal/mysql/wire/packet.go:169 writes up to 16 MiB in one call, and internal/server/watchdog.go:33 sees no
progress within a call. With the default of 60 s, that affects readers below about 270 KB/s.
"""
import time

from harness import IS_CONTROL, Cluster, expect, query, run_scenario

COM_QUERY, TOTAL_SIZE, CHUNK_SIZE = 3, 15_000_000, 50_000


def scenario() -> None:
    connection, row_count = Cluster(1).get_leader().connect(), 500 if IS_CONTROL else 1
    query(connection, "CREATE DATABASE d", "CREATE TABLE d.t (b LONGBLOB)", "SET net_write_timeout = 2",
          "INSERT INTO d.t VALUES " + ", ".join([f"(REPEAT('a', {TOTAL_SIZE // row_count}))"] * row_count))
    connection._execute_command(COM_QUERY, "SELECT b FROM d.t")
    received_size = 0
    while received_size < TOTAL_SIZE and (chunk := connection._rfile.read(CHUNK_SIZE)):
        received_size += len(chunk)
        time.sleep(0.025)
    expect(received_size >= TOTAL_SIZE, f"a client that read every 25 ms was closed after {received_size} of {TOTAL_SIZE} bytes")


run_scenario(scenario)
