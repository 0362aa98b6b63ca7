"""LIMIT-1: resident memory stays within --memory.

Trigger: ADD COLUMN with a default of 60 KB, which rewrites no row, and then a DELETE of 12,000 of the earlier rows.
Control: the column exists before the rows are inserted, so the same DELETE removes the same values.
Expected: a node with --memory=512MiB stays near that budget, or refuses the statement.
Actual: it reaches about 2.3 GiB. The memory is used by the apply of a committed entry, so every node needs it at once, and again
in the replay after each restart. Under a memory limit no node could get past that entry.
Cause (proven): internal/txn/write.go:127 counts the stored before image, which lacks the added column, so the transaction does
not spill. At apply, internal/types/rowcodec/row.go:88 fills the default in, and appendTransaction in
internal/server/binlogserver/observe.go builds the events of all rows in one buffer.
"""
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
