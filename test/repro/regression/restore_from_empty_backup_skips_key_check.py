"""UPG-4, UPG-1: a restore of an archive of 96ea947 whose backup has no table never checks the replayed keys.

Control: one unrelated table exists before `archive enable`.
"""
import subprocess
from pathlib import Path

import pymysql

from fixtures import start_writer, unpack_fixture
from harness import IS_CONTROL, TRANSLOAD, Server, expect, run_scenario, wait_until


def write_archive(binary: str, directory: Path) -> None:
    cluster = start_writer(binary)
    node, archive_path = cluster.nodes[0], directory / "archive"
    node.query("CREATE DATABASE d")
    if IS_CONTROL:
        node.query("CREATE TABLE d.other (id INT PRIMARY KEY)")
    cluster.run("archive", "enable", "--to", str(archive_path), "--ship-interval", "200ms")
    wait_until(lambda: "number 1" in cluster.run("archive", "status", check=False).stdout, "the first backup")
    node.query("CREATE TABLE d.t (id INT PRIMARY KEY, n INT, v INT AS (HEX(n) = 'a'), UNIQUE (v)) COLLATE utf8mb4_bin",
               "INSERT INTO d.t (id, n) VALUES (1, 10)")
    cluster.wait_until_archived()
    node.kill()


def check_scenario() -> None:
    archive_path = unpack_fixture("archive-with-empty-backup", "96ea947", write_archive) / "archive"
    restored = Server("restored", "root")
    subprocess.run([TRANSLOAD, "restore", "--data-dir", restored.data_directory, "--input", archive_path], check=True, capture_output=True)
    restored.command = [TRANSLOAD, "node", f"--data-dir={restored.data_directory}", f"--listen={restored.address}"]
    restored.start()
    wait_until(lambda: restored.query("SHOW DATABASES"), "the restored node")
    try:
        restored.query("INSERT INTO d.t (id, n) VALUES (2, 10)")
    except pymysql.IntegrityError:
        pass
    rows = restored.query("SELECT id, n, v FROM d.t ORDER BY id")
    expect(rows == [(1, 10, 0)], f"UNIQUE (v) admitted an equal input, and the first row has the earlier key: (id, n, v) = {rows}")


run_scenario(check_scenario)
