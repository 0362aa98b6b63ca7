"""UPG-4, STANDBY-1: a standby that is restored from a backup of 96ea947 must check its keys only after it has applied that release's later rows.

Control: the backup has the row.
"""
import subprocess
import time

from fixtures import open_backup
from harness import IS_CONTROL, TRANSLOAD, Cluster, Violation, expect, run_scenario, wait_until

SETUP = ["CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, j JSON, v DATETIME AS (JSON_VALUE(j, '$.a' RETURNING DATETIME)), UNIQUE (v))"]
INSERT = """INSERT INTO d.t (id, j) VALUES (1, '{"a": "2020-01-01T10:00:00"}')"""
SELECT = "SELECT id, CAST(v AS CHAR) FROM d.t"


def check_scenario() -> None:
    primary, backup_path = open_backup("json-value-after-backup", "96ea947", SETUP + [INSERT] if IS_CONTROL else SETUP, [] if IS_CONTROL else [INSERT])
    standby = Cluster(1, start=False)
    east, west = primary.nodes[0], standby.nodes[0]
    wait_until(lambda: "rebuilt the indexes" in east.log_path.read_text(), "the primary's rebuild")
    subprocess.run([TRANSLOAD, "restore", "--data-dir", west.data_directory, "--input", backup_path, "--read-only"], check=True, capture_output=True)
    west.command = [TRANSLOAD, "node", f"--data-dir={west.data_directory}", f"--listen={west.address}"]
    standby.start()
    time.sleep(2)  # A premature check would end in this time.
    standby.run("standby", "start", "--source", east.url)
    try:
        wait_until(lambda: "rebuilt the indexes" in west.log_path.read_text(), "the standby's rebuild", 30)
    except TimeoutError as error:
        raise Violation(error) from None
    wait_until(lambda: not standby.run("migrate", "verify", check=False).returncode, "a verification without differences")
    expected = east.query(SELECT)
    standby.run("standby", "switchover", "--primary", east.address, "--reverse-source", west.url)
    expect(west.query(SELECT) == expected, f"(id, v): expected {expected}, actual {west.query(SELECT)}")


run_scenario(check_scenario)
