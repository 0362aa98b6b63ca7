"""LIMIT-1: resident memory stays within --memory.

Trigger: one INSERT of 60 MB on a node with 256 MiB. Control: a hundredth of that size.
Expected: the peak stays under twice the budget; the statement may be refused. Actual: over 680 MiB.
Cause: a statement is copied several times before it is charged.
"""
import contextlib
import re
from pathlib import Path

import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario

BUDGET_MIB, SCALE = 256, 1 if IS_CONTROL else 100
CASES = {
    "large statement": (1, [f"INSERT INTO d.t (body) VALUES ('{'x' * 600_000 * SCALE}')"]),
}


def scenario() -> None:
    peaks = {}
    for name, (session_count, statements) in CASES.items():
        node = Cluster(1, [f"--memory={BUDGET_MIB}MiB"]).nodes[0]
        node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, body LONGBLOB)")
        connections = [node.connect() for _ in range(session_count)]
        for connection in connections:
            with contextlib.suppress(pymysql.MySQLError):
                query(connection, *statements)
        peaks[name] = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) // 1024
        node.kill()
    expect(max(peaks.values()) < 2 * BUDGET_MIB, f"peak MiB with a budget of {BUDGET_MIB}: {peaks}")


run_scenario(scenario)
