"""CLIENT-4, LIMIT-3: KILL ends a connection and frees its locks.

Trigger: in a transaction that holds a row lock, (1) JSON_OVERLAPS of two arrays of 100,000 ids, or (2) a
statement of 1 KB with 40 nested row IN lists. MySQL answers each within a second. Control: 100 ids, 3 levels.
Expected: the statement ends by itself or at KILL, and the row can be updated.
Actual: (1) runs for minutes and (2) for days, on one core each. KILL answers OK, but the lock stays.
Causes (proven by stack dumps): internal/sql/builtin/json_query.go:289 (and :263 for JSON_CONTAINS) compares all pairs;
a row IN shares its left operand between its members, and internal/sql/expression/expression.go:65, called from
binder/block.go:123, visits it once for each path. Neither checks for cancellation; nor do LIKE and LOCATE.
"""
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
