"""SEC-5: the log of a failed event has none of its literals.

Control: a client sends the same statement, with every statement logged as slow.
"""
import contextlib
import time

import pymysql
from harness import IS_CONTROL, Cluster, expect, run_scenario

TOKEN = "private-token-4111"


def scenario() -> None:
    node = Cluster(1, flags=["--slow-query-threshold=1ns"]).nodes[0]
    insert = f"INSERT INTO d.tokens VALUES ('{TOKEN}')"
    node.query("CREATE DATABASE d", "CREATE TABLE d.tokens (token VARCHAR(50) PRIMARY KEY)", insert)
    with contextlib.suppress(pymysql.IntegrityError):
        node.query(insert if IS_CONTROL else f"CREATE EVENT d.e ON SCHEDULE EVERY 1 SECOND DO {insert}")
    time.sleep(3)
    lines = [line for line in node.log_path.read_text().splitlines() if TOKEN in line]
    expect(not lines, f"the log has the literal: {lines[:1]}")


run_scenario(scenario)
