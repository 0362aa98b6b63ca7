"""LIMIT-1, LIMIT-5: resident memory stays within --memory; excess prepared statements get 1461.

Trigger: one connection keeps IN lists of different lengths prepared, as a driver's statement cache does:
1 to 8,000 placeholders, well within the documented limits. Control: it closes each statement.
Expected: memory within the budget, or error 1461 or 3170.
Actual: memory passes 800 MiB without an error; the only limit is 256 MiB of text, whatever the budget.
To save time, the script stops the node at 420 MiB.
Cause (proven by reading): internal/server/prepared.go:18 limits only the text, and engine/parse.go:78 releases the
charge for the syntax tree that each handle keeps.
"""
import contextlib
import re
import threading
from pathlib import Path
from typing import Callable

import pymysql
from harness import IS_CONTROL, Cluster, Server, expect, run_scenario

BUDGET_MEBIBYTES, STOP_MEBIBYTES = 256, 420
COM_STMT_PREPARE, COM_STMT_CLOSE = 0x16, 0x19


def read_peak_mebibytes(node: Server) -> int:
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10


def measure_peaks(nodes: list[Server], work: Callable[[], object]) -> list[int]:
    """Runs work, and kills the nodes when it ends or one of them passes STOP_MEBIBYTES. An SQL error is allowed."""
    def run() -> None:
        with contextlib.suppress(pymysql.MySQLError):
            work()

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    while thread.is_alive() and max(map(read_peak_mebibytes, nodes)) < STOP_MEBIBYTES:
        thread.join(0.02)
    peaks = [read_peak_mebibytes(node) for node in nodes]
    for node in nodes:
        node.kill()
    return peaks


def prepare_batches(node: Server) -> None:
    connection = node.connect()
    for count in range(8000, 0, -1):
        connection._execute_command(COM_STMT_PREPARE, f"SELECT id FROM d.t WHERE id IN ({','.join('?' * count)})")
        statement_id = connection._read_packet().get_all_data()[1:5]
        # The definitions of all parameters have the same size. An EOF packet of 9 bytes follows them.
        definition_size = 4 + len(connection._read_packet().get_all_data())
        connection._read_bytes(definition_size * (count - 1) + 9)
        connection._next_seq_id = (connection._next_seq_id + count) % 256
        connection._read_packet(), connection._read_packet()  # The column and its EOF.
        if IS_CONTROL:
            connection._execute_command(COM_STMT_CLOSE, statement_id)


def scenario() -> None:
    node = Cluster(1, flags=[f"--memory={BUDGET_MEBIBYTES}MiB"]).nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    peak, = measure_peaks([node], lambda: prepare_batches(node))
    expect(peak <= 1.5 * BUDGET_MEBIBYTES, f"resident memory reached {peak} MiB with --memory={BUDGET_MEBIBYTES}MiB")


run_scenario(scenario)
