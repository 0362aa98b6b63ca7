"""MIG-9, MIG-1: a dump that was made with the command of docs/load.md loads, unless `migrate start` refuses it.

Trigger: a table has a histogram, so mysqldump 8 writes ANALYZE TABLE ... UPDATE HISTOGRAM after its rows. Control: no histogram.
Expected: the load ends.
Actual: `start` succeeds, and the load stops at that line: "expected a statement that mysqldump or mydumper writes".
Cause (proven): internal/migration/dump/script.go:40. ignoredPattern lacks ANALYZE TABLE.
"""
import subprocess

from harness import DIRECTORY, IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario


def make_dump(source: MySQL, *options: str) -> str:
    path = DIRECTORY / "dump.sql"
    subprocess.run([f"{source.prefix}/bin/mysqldump", "--no-defaults", "--host=127.0.0.1", f"--port={source.port}", f"--user={source.user}",
                    f"--password={PASSWORD}", "--single-transaction", "--source-data=2", "--set-gtid-purged=ON", f"--result-file={path}", *options],
                   check=True, capture_output=True)
    return str(path)


def scenario() -> None:
    source, cluster = MySQL(), Cluster(node_count=1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY, total INT)", "INSERT INTO d.orders VALUES (1, 10)")
    if not IS_CONTROL:
        source.query("ANALYZE TABLE d.orders UPDATE HISTOGRAM ON total")
    cluster.run("migrate", "start", "--source", source.url, "--dump", make_dump(source, "--databases", "d"))
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, result.stderr.strip().splitlines()[-1])


run_scenario(scenario)
