"""CLIENT-4, LIMIT-3: JSON_OVERLAPS of large arrays and nested row IN lists end by themselves or at KILL, which frees the locks."""
import contextlib
import json
import threading
import time

import pymysql
from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def build_statements() -> dict[str, str]:
    count, nested = 100 if IS_CONTROL else 100_000, "id"
    for _ in range(3 if IS_CONTROL else 40):
        nested = f"({nested}, 1) IN ((2, 2), (1, id))"
    first, second = (json.dumps(list(range(start, start + count))) for start in (0, count))
    return {"JSON_OVERLAPS": f"SELECT JSON_OVERLAPS('{first}', '{second}')", "nested row IN": f"SELECT {nested} FROM d.t"}


def run_until_killed(connection: pymysql.Connection, statement: str) -> None:
    with contextlib.suppress(pymysql.MySQLError):
        query(connection, statement)


def scenario() -> None:
    mysql, node = MySQL(), Cluster(1).nodes[0]
    for server in mysql, node:
        server.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (0), (1)")
    survivors = []
    for row_id, (name, statement) in enumerate(build_statements().items()):
        started_at = time.monotonic()
        mysql.query(statement)
        print(f"{name}: {time.monotonic() - started_at:.2f} s in MySQL")
        connection, lock = node.connect(), f"SELECT * FROM d.t WHERE id = {row_id} FOR UPDATE"
        query(connection, "BEGIN", lock)
        threading.Thread(target=run_until_killed, args=(connection, statement), daemon=True).start()
        time.sleep(2)
        node.query(f"KILL {connection.thread_id()}")
        try:
            node.query("SET innodb_lock_wait_timeout = 15", lock)
        except pymysql.OperationalError:
            survivors.append(name)
    expect(not survivors, f"row locks are still held 15 s after KILL: {survivors}")


run_scenario(scenario)
