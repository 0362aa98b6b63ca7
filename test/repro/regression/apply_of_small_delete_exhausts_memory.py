"""A DELETE of rows that predate a column with a large default stays near the memory budget."""
import re
import threading
import time
from pathlib import Path

import pymysql

from harness import IS_CONTROL, Cluster, expect, run_scenario

BUDGET_MIB = 512
LIMIT_MIB = 2 * BUDGET_MIB


def scenario() -> None:
    node = Cluster(1, flags=[f"--memory={BUDGET_MIB}MiB"]).nodes[0]
    add_column = f"ALTER TABLE d.t ADD note VARCHAR(60000) CHARSET latin1 DEFAULT '{'x' * 60000}'"
    inserts = ["INSERT INTO d.t (id) VALUES " + ",".join(f"({first + i})" for i in range(100)) for first in range(0, 12000, 100)]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", *([add_column, *inserts] if IS_CONTROL else [*inserts, add_column]))

    peak_mib = 0

    def watch_memory() -> None:
        nonlocal peak_mib
        while peak_mib <= LIMIT_MIB and node.is_running():
            if match := re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text()):
                peak_mib = int(match[1]) >> 10
            time.sleep(0.02)
        node.kill()

    threading.Thread(target=watch_memory, daemon=True).start()
    try:
        node.query("DELETE FROM d.t", "SELECT COUNT(*) FROM d.t")
    except pymysql.MySQLError as error:
        print(error)
    time.sleep(0.1)
    expect(peak_mib <= LIMIT_MIB, f"the node was stopped at {peak_mib} MiB resident, with a budget of {BUDGET_MIB} MiB")
    print(f"peak: {peak_mib} MiB")


run_scenario(scenario)
