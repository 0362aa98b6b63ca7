"""An archive of 96ea947 that has one of several ALTER or CREATE statements after its last backup no longer restores, or restores other values.

The replay executes the logged DDL with this release's semantics. 96ea947 restores each of these archives exactly.

UPG-1, ARCH-1, ARCH-5, BACKUP-4.
Control: the statements precede the backup.
"""
# Depends on timing.
import os
import re
import subprocess
import time

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, WITNESS_DIRECTORY, Cluster, Server, expect, run_scenario, wait_until

TABLE = ["CREATE TABLE t (id INT PRIMARY KEY, n INT, day DATE) COLLATE utf8mb4_bin", "INSERT INTO t VALUES (1, 1, '2024-03-05')"]
STORED_COLUMN = "ALTER TABLE t ADD is_march INT AS (MONTHNAME(day) LIKE 'mar%') STORED"
CASES = {
    "stored_column": [*TABLE, STORED_COLUMN],
    "stored_column_and_update": [*TABLE, STORED_COLUMN, "UPDATE t SET n = 2"],
    "database_default": [*TABLE, "ALTER TABLE t ADD c VARCHAR(64) DEFAULT (DATABASE())", "UPDATE t SET n = 2"],
    "connection_id_default": [*TABLE, "ALTER TABLE t ADD c BIGINT DEFAULT (CONNECTION_ID())"],
    "text_of_length_zero": ["CREATE TABLE t (id INT PRIMARY KEY, body TEXT(0))", "INSERT INTO t VALUES (1, 'a')"],
}


def wait_until_archived(cluster: Cluster) -> None:
    start_time = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 1))
    wait_until(lambda: any(value > start_time for value in re.findall(r"Restores to:\s+(\d\S+)", cluster.run("archive", "status", check=False).stdout)), "the archive")


def check_case(name: str, statements: list[str]) -> str:
    """Returns a description of the violation, or an empty string."""
    cluster, location = Cluster(1, binary=os.environ["TRANSLOAD_96EA947"]), str(DIRECTORY / name)
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "USE d", *(statements if IS_CONTROL else []))
    cluster.run("archive", "enable", "--to", location, "--ship-interval=200ms")
    wait_until_archived(cluster)
    node.query("USE d", *([] if IS_CONTROL else statements))
    expected = node.query("SELECT * FROM d.t")
    wait_until_archived(cluster)
    node.kill()
    restored = Server("restored", "root")
    flags = [f"--data-dir={restored.data_directory}", f"--witness-dir={WITNESS_DIRECTORY}/{restored.port}"]
    result = subprocess.run([TRANSLOAD, "restore", *flags, "--input", location], capture_output=True, text=True, timeout=60)
    if result.returncode:
        return f"{name}: {result.stderr.splitlines()[-1]}"
    restored.command = [TRANSLOAD, "node", *flags, f"--listen={restored.address}", "--memory=512MiB"]
    restored.start()
    actual = wait_until(lambda: restored.query("SELECT * FROM d.t"), "the restored node")
    restored.kill()
    return "" if actual == expected else f"{name}: the restore succeeded; expected {expected}, actual {actual}"


def check_scenario() -> None:
    problems = [problem for name, statements in CASES.items() if (problem := check_case(name, statements))]
    expect(not problems, "\n".join(problems))


run_scenario(check_scenario)
