"""LIMIT-1, LIMIT-2: JSON_SEARCH, REGEXP_REPLACE and the variables of stored programs stay within --memory."""
import contextlib
import re
import threading
from pathlib import Path
from typing import Callable

import pymysql
from harness import IS_CONTROL, Cluster, Server, expect, run_scenario

BUDGET_MEBIBYTES, STOP_MEBIBYTES = 256, 800
STATEMENTS = [
    f"""SELECT JSON_SEARCH(CONCAT('{{"', REPEAT('k', 60000), '":[', REPEAT('"a",', {10 if IS_CONTROL else 100_000}), '1]}}'), 'one', 'a')""",
    f"SELECT LENGTH(REGEXP_REPLACE(REPEAT('a', 1000000), '.+', REPEAT('$0', {2 if IS_CONTROL else 10_000})))",
    f"SET max_sp_recursion_depth = 255; CALL hold({2 if IS_CONTROL else 200})",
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
    cluster = Cluster(1, flags=[f"--memory={BUDGET_MEBIBYTES}MiB"])
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "CREATE PROCEDURE d.hold(n INT) BEGIN DECLARE text LONGTEXT DEFAULT REPEAT('a', 10000000); "
                                    "IF n > 0 THEN CALL hold(n - 1); END IF; END")
    excesses = []
    for statement in STATEMENTS:
        cluster.start()
        peak, = measure_peaks([node], lambda: node.query(*statement.split("; "), database="d"))
        print(f"{peak} MiB: {statement}")
        if peak > 1.5 * BUDGET_MEBIBYTES:
            excesses.append(peak)
    expect(not excesses, f"resident memory reached {excesses} MiB with --memory={BUDGET_MEBIBYTES}MiB")


run_scenario(scenario)
