"""LIMIT-1, LIMIT-2: a buffered JSON column of JSON_TABLE does not retain its whole document."""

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
