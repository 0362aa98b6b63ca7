"""LIMIT-1, LIMIT-2: a buffered substring or JSON member does not keep its source value in memory."""
import contextlib
import re
import threading
from pathlib import Path
from typing import Callable

import pymysql
from harness import IS_CONTROL, Cluster, Server, expect, run_scenario

BUDGET_MEBIBYTES, STOP_MEBIBYTES = 256, 800
PREFIX, MEMBER = ("title", "title") if IS_CONTROL else ("LEFT(body, 10)", "document->'$.key'")
STATEMENTS = [
    f"INSERT INTO previews SELECT id, {PREFIX} FROM notes",
    f"SELECT JSON_ARRAYAGG({MEMBER}) FROM notes",
    f"SELECT COUNT(*) FROM numbers WHERE CONCAT(n) NOT IN (SELECT {PREFIX} FROM notes)",
]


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


def scenario() -> None:
    cluster = Cluster(1, flags=[f"--memory={BUDGET_MEBIBYTES}MiB", "--binlog-max-size=200MiB"])
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "USE d", "CREATE TABLE notes (id INT PRIMARY KEY, title VARCHAR(20), body TEXT, document JSON)",
               "CREATE TABLE previews (id INT PRIMARY KEY, preview VARCHAR(20))", "CREATE TABLE numbers (n INT PRIMARY KEY)",
               "INSERT INTO numbers VALUES " + ",".join(f"({n})" for n in range(200)),
               *(f"INSERT INTO notes SELECT {first} + n, {first} + n, CONCAT({first} + n, REPEAT('a', 16000)), "
                 f"JSON_OBJECT('key', CONCAT('v', {first} + n), 'rest', REPEAT('a', 16000)) FROM numbers" for first in range(0, 50_000, 200)))
    node.kill()
    excesses = []
    for statement in STATEMENTS:
        cluster.start()
        peak, = measure_peaks([node], lambda: node.query(*statement.split("; "), database="d"))
        print(f"{peak} MiB: {statement}")
        if peak > 1.5 * BUDGET_MEBIBYTES:
            excesses.append(peak)
    expect(not excesses, f"resident memory reached {excesses} MiB with --memory={BUDGET_MEBIBYTES}MiB")


run_scenario(scenario)
