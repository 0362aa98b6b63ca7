"""LIMIT-1: resident memory stays within --memory.

Trigger: user variables, open transactions and prepared statements fill their shares at the same time. Control: only the transactions do.
Actual: the peak exceeds the budget.
Cause: see journal/bugs-clients.md#memory-shares-exceed-budget-together.
"""
import contextlib
import re
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, pymysql, query, run_scenario

BUDGET_MIB = 256


def scenario() -> None:
    node = Cluster(1, [f"--memory={BUDGET_MIB}MiB"]).nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, body BLOB)")
    statements = ["BEGIN", "INSERT INTO d.t (body) VALUES " + ",".join(["(REPEAT('x', 10000))"] * 180)]
    if not IS_CONTROL:
        statements += ["SET @text = REPEAT('x', 1000000)", f"PREPARE s FROM 'SELECT {','.join(['1'] * 2000)}'"]
    connections = [node.connect() for _ in range(80)]
    for connection in connections:
        for statement in statements:
            with contextlib.suppress(pymysql.MySQLError):  # Any statement may be refused.
                query(connection, statement)
    peak_mib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) // 1024
    expect(peak_mib <= BUDGET_MIB, f"the peak is {peak_mib} MiB, and the budget {BUDGET_MIB} MiB")


run_scenario(scenario)
