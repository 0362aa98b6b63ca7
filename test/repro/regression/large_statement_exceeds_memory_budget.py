"""A statement that the memory budget cannot hold is refused before it is copied, and a smaller one runs."""
import contextlib
import re
from pathlib import Path

import pymysql

from harness import Cluster, expect, run_scenario

BUDGET_MIB = 256


def scenario() -> None:
    node = Cluster(1, [f"--memory={BUDGET_MIB}MiB"]).nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, body LONGBLOB)")
    with contextlib.suppress(pymysql.OperationalError):
        node.query(f"INSERT INTO d.t (body) VALUES ('{'x' * 60_000_000}')")
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) // 1024
    expect(peak_mib < 2 * BUDGET_MIB, f"the peak is {peak_mib} MiB with a budget of {BUDGET_MIB}")
    node.query(f"INSERT INTO d.t (body) VALUES ('{'x' * 10_000_000}')")
    lengths = node.query("SELECT LENGTH(body) FROM d.t")
    expect(lengths == [(10_000_000,)], f"the stored lengths are {lengths}")


run_scenario(scenario)
