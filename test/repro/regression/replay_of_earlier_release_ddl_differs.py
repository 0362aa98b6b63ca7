"""A restore repeats DDL and finds keys as the release that logged them did.

96ea947 and this release give these statements other results, so each archive has the same text and must restore other values.

UPG-1, ARCH-1, ARCH-5, BACKUP-4.
Control: the statements precede the backup.
"""
import functools
import subprocess
from pathlib import Path

from fixtures import start_writer, unpack_fixture
from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, WITNESS_DIRECTORY, Server, expect, run_scenario, wait_until

SETUP = ["CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, n INT, day DATE) COLLATE utf8mb4_bin", "INSERT INTO t VALUES (1, 1, '2024-03-05')",
         "CREATE TABLE u (name VARCHAR(9) PRIMARY KEY, n INT) COLLATE utf8mb4_unicode_ci", "INSERT INTO u VALUES ('a\uffff', 1)"]
STATEMENTS = ["ALTER TABLE t ADD is_march INT AS (MONTHNAME(day) LIKE 'mar%') STORED", "ALTER TABLE t ADD c VARCHAR(64) DEFAULT (DATABASE())",
              "UPDATE t SET n = 2", "UPDATE u SET n = 2", "CREATE TABLE v (id INT PRIMARY KEY, body TEXT(0), n INT, UNIQUE a (n), UNIQUE b (n, id))",
              "ALTER TABLE v ALTER n SET DEFAULT (1)", "ALTER TABLE v DROP KEY a, ADD UNIQUE a (n)", "INSERT INTO v VALUES (1, 'a', 1)"]
EARLIER_STATEMENTS = ["ALTER TABLE t ADD connection BIGINT DEFAULT (CONNECTION_ID())"]


def read_state(node: Server) -> str:
    return ascii([node.query(text) for text in ("TABLE d.t", "TABLE d.u", "TABLE d.v", "SHOW CREATE TABLE d.v")])


def write_archive(statements: list[str], binary: str, directory: Path) -> None:
    cluster, location = start_writer(binary), str(directory / "archive")
    node = cluster.nodes[0]
    node.query(*SETUP, *(statements if IS_CONTROL else []))
    cluster.run("archive", "enable", "--to", location, "--ship-interval=200ms")
    cluster.wait_until_archived()
    node.query("USE d", *([] if IS_CONTROL else statements))
    (directory / "state.txt").write_text(read_state(node))
    cluster.wait_until_archived()
    node.kill()


def check_archive(directory: Path) -> None:
    name, location, expected = directory.name, directory / "archive", (directory / "state.txt").read_text()
    restored = Server("restored", "root")
    flags = [f"--data-dir={restored.data_directory}", f"--witness-dir={WITNESS_DIRECTORY}/{restored.port}"]
    result = subprocess.run([TRANSLOAD, "restore", *flags, "--input", location], capture_output=True, text=True, timeout=60)
    expect(result.returncode == 0, f"{name}: {result.stderr[-400:]}")
    restored.command = [TRANSLOAD, "node", *flags, f"--listen={restored.address}", "--memory=512MiB"]
    restored.start()
    actual = wait_until(lambda: read_state(restored), "the restored node")
    expect(actual == expected, f"{name}: the restore succeeded; expected {expected}, actual {actual}")


def check_scenario() -> None:
    check_archive(unpack_fixture("archived-ddl", "96ea947", functools.partial(write_archive, STATEMENTS + EARLIER_STATEMENTS)))
    (DIRECTORY / "current").mkdir()
    write_archive(STATEMENTS, TRANSLOAD, DIRECTORY / "current")
    check_archive(DIRECTORY / "current")


run_scenario(check_scenario)
