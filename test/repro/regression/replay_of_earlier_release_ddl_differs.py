"""A restore repeats DDL and finds keys as the release that logged them did.

96ea947 and this release give these statements other results, so each archive has the same text and must restore other values.

UPG-1, ARCH-1, ARCH-5, BACKUP-4.
Control: the statements precede the backup.
"""
import os
import re
import subprocess
import time

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, WITNESS_DIRECTORY, Cluster, Server, expect, run_scenario, wait_until

SETUP = ["CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, n INT, day DATE) COLLATE utf8mb4_bin", "INSERT INTO t VALUES (1, 1, '2024-03-05')",
         "CREATE TABLE u (name VARCHAR(9) PRIMARY KEY, n INT) COLLATE utf8mb4_unicode_ci", "INSERT INTO u VALUES ('a\uffff', 1)"]
STATEMENTS = ["ALTER TABLE t ADD is_march INT AS (MONTHNAME(day) LIKE 'mar%') STORED", "ALTER TABLE t ADD c VARCHAR(64) DEFAULT (DATABASE())",
              "UPDATE t SET n = 2", "UPDATE u SET n = 2", "CREATE TABLE v (id INT PRIMARY KEY, body TEXT(0), n INT, UNIQUE a (n), UNIQUE b (n, id))",
              "ALTER TABLE v ALTER n SET DEFAULT (1)", "ALTER TABLE v DROP KEY a, ADD UNIQUE a (n)", "INSERT INTO v VALUES (1, 'a', 1)"]
EARLIER_STATEMENTS = ["ALTER TABLE t ADD connection BIGINT DEFAULT (CONNECTION_ID())"]


def wait_until_archived(cluster: Cluster) -> None:
    start_time = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + 1))
    wait_until(lambda: any(value > start_time for value in re.findall(r"Restores to:\s+(\d\S+)", cluster.run("archive", "status", check=False).stdout)), "the archive")


def read_state(node: Server) -> list[list[tuple]]:
    return [node.query(text) for text in ("TABLE d.t", "TABLE d.u", "TABLE d.v", "SHOW CREATE TABLE d.v")]


def check_release(name: str, binary: str, statements: list[str]) -> None:
    cluster, location = Cluster(1, binary=binary), str(DIRECTORY / name)
    node = cluster.nodes[0]
    node.query(*SETUP, *(statements if IS_CONTROL else []))
    cluster.run("archive", "enable", "--to", location, "--ship-interval=200ms")
    wait_until_archived(cluster)
    node.query("USE d", *([] if IS_CONTROL else statements))
    expected = read_state(node)
    wait_until_archived(cluster)
    node.kill()
    restored = Server("restored", "root")
    flags = [f"--data-dir={restored.data_directory}", f"--witness-dir={WITNESS_DIRECTORY}/{restored.port}"]
    result = subprocess.run([TRANSLOAD, "restore", *flags, "--input", location], capture_output=True, text=True, timeout=60)
    expect(result.returncode == 0, f"{name}: {result.stderr[-400:]}")
    restored.command = [TRANSLOAD, "node", *flags, f"--listen={restored.address}", "--memory=512MiB"]
    restored.start()
    actual = wait_until(lambda: read_state(restored), "the restored node")
    expect(actual == expected, f"{name}: the restore succeeded; expected {expected}, actual {actual}")


def check_scenario() -> None:
    check_release("96ea947", os.environ["TRANSLOAD_96EA947"], STATEMENTS + EARLIER_STATEMENTS)
    check_release("current", TRANSLOAD, STATEMENTS)


run_scenario(check_scenario)
