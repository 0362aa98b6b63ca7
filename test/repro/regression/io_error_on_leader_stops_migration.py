"""An I/O error on the leader stops only that node, and its successor continues the load or the stream."""

import subprocess
import time

from harness import IS_CONTROL, Cluster, MySQL, cleanup, expect, run_scenario, wait_until

ROW_COUNT = 20_000


def insert_rows(source):
    source.query(f"SET cte_max_recursion_depth = {ROW_COUNT}",
                 "INSERT INTO shop.orders WITH RECURSIVE n AS (SELECT 1 AS id UNION ALL SELECT id + 1 FROM n "
                 f"WHERE id < {ROW_COUNT}) SELECT id, RANDOM_BYTES(1000) FROM n")


def check_migration_continues(is_load):
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY, content BLOB)")
    if is_load:
        insert_rows(source)
    else:
        cluster.follow(source)
    leader = cluster.get_leader()
    if not IS_CONTROL:
        tracer = subprocess.Popen(["strace", "-f", "-o", "/dev/null", "-e", "trace=renameat", "-e", "inject=renameat:error=EIO",
                                   "-p", str(leader.process.pid)], stderr=subprocess.PIPE)
        cleanup.callback(tracer.kill)
        if b"attached" not in tracer.stderr.readline():
            raise RuntimeError("strace did not attach")
    if is_load:
        cluster.run("migrate", "start", "--source", source.url)
    else:
        insert_rows(source)
    if not IS_CONTROL:
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline and leader.is_running() and "input/output error" not in str(cluster.get_status()):
            time.sleep(0.2)
    leader.kill()
    successor = cluster.get_leader()
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, f"the healthy successor does not continue: {result.stderr.strip()[-500:]}")
    wait_until(lambda: successor.query("SELECT COUNT(*) FROM shop.orders") == [(ROW_COUNT,)], "all rows")


def check_load_and_stream():
    for is_load in True, False:
        check_migration_continues(is_load)


run_scenario(check_load_and_stream)
