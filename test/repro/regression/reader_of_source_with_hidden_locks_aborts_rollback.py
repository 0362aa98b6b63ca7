"""A reader that keeps a transaction open and reconnects must not abort a rollback to a source that hides its metadata locks.

--control omits the reader.
"""
import contextlib
import threading
import time

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until


def hold_read_transaction(source: MySQL, has_read: threading.Event) -> None:
    while True:
        with contextlib.suppress(pymysql.MySQLError, OSError), source.connect() as reader:
            query(reader, "BEGIN", "SELECT * FROM shop.orders")
            has_read.set()
            while True:
                time.sleep(0.02)
                query(reader, "DO 1")


def check_scenario() -> None:
    for option in "performance_schema_instrument=wait/lock/metadata/sql/mdl=OFF", "performance_schema=OFF":
        source, cluster, has_read = MySQL([option]), Cluster(1), threading.Event()
        source.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
        cluster.follow(source)
        cluster.run("migrate", "cutover")
        wait_until(lambda: source.query("SELECT 1 FROM information_schema.SCHEMATA_EXTENSIONS WHERE OPTIONS <> ''"), "the read-only database")
        if not IS_CONTROL:
            threading.Thread(target=hold_read_transaction, args=[source, has_read], daemon=True).start()
            has_read.wait()
        rollback = cluster.run("migrate", "rollback", check=False)
        expect(rollback.returncode == 0, f"with {option}: {rollback.stderr}")
        source.query("INSERT INTO shop.orders VALUES (1)")


run_scenario(check_scenario)
