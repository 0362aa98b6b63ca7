"""LIMIT-1: resident memory stays within --memory. docs/operations.md excepts "thousands of connections or
rows of many megabytes".

Triggers, each on a new node with 256 MiB: 16 sessions with 60 MB of user variables; 300 open transactions
with 1.8 MB of changes; one 60 MB INSERT. Control: a hundredth of these sizes.
Expected: the peak stays under twice the budget; any statement may be refused.
Actual: about 970, 600 and 680 MiB. The first two grow with the sessions, up to 4,096 of them.
Cause (a lead): user variables and the first 2 MiB of a transaction are limited for each session but not for
the node (docs/sql.md "Limits"), and a statement is copied several times before it is charged.
"""
import contextlib
import re
from pathlib import Path

import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario

BUDGET_MIB, SCALE = 256, 1 if IS_CONTROL else 100
CASES = {
    "user variables": (16, [f"SET @v{index} = REPEAT('x', {60_000 * SCALE})" for index in range(10)]),
    "open transactions": (300, ["BEGIN", f"INSERT INTO d.t (body) VALUES (REPEAT(RANDOM_BYTES(1000), {18 * SCALE}))"]),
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
