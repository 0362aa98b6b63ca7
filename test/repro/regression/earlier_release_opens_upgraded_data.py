"""Release 89daf07a refuses a cleanly stopped directory of this release, whose data it would misread (UPG-3, UPG-4).

Control: the node restarts with this release.
"""
import contextlib
import os
import signal

import pymysql

from harness import IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario, wait_until

INSERT = "INSERT INTO d.names VALUES ('a\uffff')"


def check_scenario() -> None:
    cluster = Cluster(1)
    [node] = cluster.nodes
    node.query("CREATE DATABASE d", "CREATE TABLE d.names (s VARCHAR(9) PRIMARY KEY) COLLATE utf8mb4_unicode_ci", INSERT)
    node.kill(signal.SIGTERM)
    node.command[0] = TRANSLOAD if IS_CONTROL else os.environ["TRANSLOAD_89DAF07A"]
    node.start()
    wait_until(lambda: not node.is_running() or node.query("SHOW DATABASES"), "the start or its refusal")
    if node.is_running():
        with contextlib.suppress(pymysql.IntegrityError):
            node.query(INSERT)
        node.kill(signal.SIGTERM)
    else:
        expect("has format version" in node.log_path.read_text(), "the earlier release has stopped for another reason")
    node.command[0] = TRANSLOAD
    cluster.start()
    rows = node.query("SELECT * FROM d.names")
    expect(len(rows) == 1, f"expected one row, got {rows!a}")


run_scenario(check_scenario)
