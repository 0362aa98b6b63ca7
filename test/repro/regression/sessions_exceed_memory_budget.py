"""The user variables and open transactions of many sessions stay within a share of --memory, which their end releases."""
import contextlib
import re
from pathlib import Path

import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario

BUDGET_MIB, SCALE = 256, 1 if IS_CONTROL else 100
CASES = {
    "user variables": (16, [f"SET @v{index} = REPEAT('x', {60_000 * SCALE})" for index in range(10)]),
    "open transactions": (300, ["BEGIN", f"INSERT INTO d.t (body) VALUES (REPEAT(RANDOM_BYTES(1000), {18 * SCALE}))"]),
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
        for connection in connections:
            query(connection, "ROLLBACK", *(f"SET @v{index} = NULL" for index in range(10)))
        query(connections[-1], *statements)
        node.kill()
    expect(max(peaks.values()) < 2 * BUDGET_MIB, f"peak MiB with a budget of {BUDGET_MIB}: {peaks}")


run_scenario(scenario)
