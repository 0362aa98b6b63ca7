"""An online rewrite succeeds while a client updates a row that is larger than a log entry."""
import threading
from concurrent.futures import ThreadPoolExecutor

import pymysql

from harness import IS_CONTROL, Cluster, expect, run_scenario

VALUE_SIZE = (28 if IS_CONTROL else 33) << 20


def scenario() -> None:
    node = Cluster(1, flags=["--memory=2560MiB", "--binlog-max-size=300MiB"]).nodes[0]
    node.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, n INT DEFAULT 0, a LONGBLOB, b LONGBLOB)",
               f"INSERT INTO t (a) VALUES (REPEAT('a', {VALUE_SIZE}))", f"UPDATE t SET b = REPEAT('b', {VALUE_SIZE})",
               "INSERT INTO t () VALUES " + ",".join(["()"] * 50000))
    stop = threading.Event()

    def update_large_row() -> int:
        update_count = 0
        while not stop.wait(0.3):
            node.query("UPDATE d.t SET n = n + 1 WHERE id = 1")
            update_count += 1
        return update_count

    updater = ThreadPoolExecutor().submit(update_large_row)
    try:
        for column_type in ["BIGINT", "INT"]:
            node.query(f"ALTER TABLE d.t MODIFY n {column_type}")
    except pymysql.MySQLError as error:
        expect(error.args[0] != 1197, f"ALTER TABLE got {error}")
        raise
    finally:
        stop.set()
    expected = [(updater.result(), 1, 1)]
    actual = node.query(f"SELECT n, a = REPEAT('a', {VALUE_SIZE}), b = REPEAT('b', {VALUE_SIZE}) FROM d.t WHERE id = 1")
    expect(actual == expected, f"the row is {actual}, expected {expected}")


run_scenario(scenario)
