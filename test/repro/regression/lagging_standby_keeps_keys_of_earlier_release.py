"""UPG-4, STANDBY-1, STANDBY-2: a standby that is behind at its upgrade must check its keys only after it has applied those of 96ea947.

Control: the standby has the row before it is upgraded.
"""
import shutil
import signal
import subprocess

import pymysql

from fixtures import unpack_standby
from harness import DIRECTORY, IS_CONTROL, Cluster, Server, Violation, expect, run_scenario, wait_until

INSERT = """INSERT INTO d.t (id, j) VALUES ({}, '{{"a": "{}"}}')"""
SELECT = "SELECT id, CAST(v AS CHAR) FROM d.t ORDER BY id"


def wait_for_log_message(node: Server, message: str) -> None:
    try:
        wait_until(lambda: message in node.log_path.read_text(), f"the log message {message!r}", 30)
    except TimeoutError as error:
        raise Violation(error) from None


def delay_standby(primary: Cluster, standby: Cluster, _: object) -> None:
    east, west = primary.nodes[0], standby.nodes[0]
    east.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, j JSON, v DATETIME AS (JSON_VALUE(j, '$.a' RETURNING DATETIME)), UNIQUE (v))",
               INSERT.format(1, "2019-01-01 10:00:00"))
    primary.run("backup", "--output", str(DIRECTORY / "backup"))
    west.kill()
    shutil.rmtree(west.data_directory)
    subprocess.run([standby.binary, "restore", "--data-dir", west.data_directory, "--input", DIRECTORY / "backup", "--read-only"], check=True, capture_output=True)
    west.command = [standby.binary, "node", f"--data-dir={west.data_directory}", f"--listen={west.address}"]
    standby.start()
    standby.run("standby", "start", "--source", east.url)
    standby.run("migrate", "wait")
    wait_for_log_message(west, "rows compared")
    if not IS_CONTROL:
        west.kill(signal.SIGTERM)
    east.query(INSERT.format(2, "2020-01-01T10:00:00"))
    if IS_CONTROL:
        standby.run("migrate", "wait")


def check_scenario() -> None:
    primary, standby = unpack_standby("lagging-standby", "96ea947", delay_standby)
    east, west = primary.nodes[0], standby.nodes[0]
    primary.start()  # The changelog's order: the primary first.
    wait_for_log_message(east, "rebuilt the indexes")
    standby.start()
    wait_for_log_message(west, "some keys hold values of an earlier release")
    standby.run("migrate", "wait")
    expected = east.query(SELECT)
    standby.run("standby", "switchover", "--primary", east.address, "--reverse-source", west.url)
    wait_for_log_message(west, "rebuilt the indexes")
    actual = west.query(SELECT)
    try:
        west.query(INSERT.format(3, "2020-01-01 10:00:00"))
        insert_result = "succeeds"
    except pymysql.IntegrityError as error:
        insert_result = f"gets error {error.args[0]}"
    expect(actual == expected, f"the switchover changed (id, v) from {expected} to {actual}; an insert of that value {insert_result}")


run_scenario(check_scenario)
