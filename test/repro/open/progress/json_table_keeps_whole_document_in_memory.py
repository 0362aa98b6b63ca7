"""LIMIT-1, LIMIT-2: resident memory stays within --memory; a statement spills or gets 3170.

Trigger: a query buffers a short JSON column of JSON_TABLE over 20,000 documents of 40 KB.
Expected: about 1 MB of buffered values.
Actual: each value keeps its whole document alive, so memory grows with the table: over 800 MiB with --memory=256MiB.
Control: the same member is read with ->.
Cause: b19b275 detaches a subtree only in Call.Eval (expression/call.go); JSON_TABLE returns subtrees that are charged for their own size.
"""

import re
from pathlib import Path

import pymysql

from harness import IS_CONTROL, Cluster, expect, run_scenario

BUDGET_MEBIBYTES = 256
STATEMENT = ("SELECT document->'$.address' FROM notes ORDER BY title" if IS_CONTROL else
             "SELECT address FROM notes, JSON_TABLE(document, '$' COLUMNS (address JSON PATH '$.address')) j ORDER BY title")


def scenario() -> None:
    cluster = Cluster(1, flags=[f"--memory={BUDGET_MEBIBYTES}MiB", "--binlog-max-size=200MiB"])
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "USE d", "CREATE TABLE notes (id INT PRIMARY KEY, title VARCHAR(20), document JSON)",
               "CREATE TABLE numbers (n INT PRIMARY KEY)", "INSERT INTO numbers VALUES " + ",".join(f"({n})" for n in range(100)),
               *(f"INSERT INTO notes SELECT {first} + n, n, JSON_OBJECT('address', JSON_OBJECT('zip', n), 'rest', REPEAT('a', 40000)) FROM numbers"
                 for first in range(0, 20_000, 100)))
    node.kill()
    cluster.start()
    try:
        node.query(STATEMENT, database="d")
    except pymysql.MySQLError as error:
        if error.args[0] != 3170:
            raise
    peak = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) >> 10
    expect(peak <= 1.5 * BUDGET_MEBIBYTES, f"resident memory reached {peak} MiB with --memory={BUDGET_MEBIBYTES}MiB")


run_scenario(scenario)
