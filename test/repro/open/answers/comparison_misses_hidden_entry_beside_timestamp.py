"""K23: The comparison misses a guessed virtual value if its row changes meanwhile and its index also converts a TIMESTAMP.

One row was written with another div_precision_increment, and its entry is outside the preflight's sample.
MIG-3. Control: that row has the global setting.
"""
# Depends on timing.
import contextlib
import threading

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

READ = "SELECT quotient FROM d.t FORCE INDEX (quotient) WHERE quotient BETWEEN 0.1 AND 0.2"


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT, amount INT, version INT DEFAULT 0, quotient DECIMAL(30, 20) AS (amount / 7), "
                 "created_at TIMESTAMP DEFAULT '2020-01-02 12:00:00', day DATE AS (DATE(created_at)), KEY (quotient, day), KEY (id))",
                 "INSERT INTO d.t (amount) VALUES (0), (7)", *["INSERT INTO d.t (amount) SELECT amount FROM d.t"] * 17, "FLUSH LOCAL TABLES",
                 f"SET div_precision_increment = {4 if IS_CONTROL else 12}", "INSERT INTO d.t (id, amount) VALUES (1, 1)", "FLUSH LOCAL TABLES")

    def update_rows() -> None:
        with contextlib.suppress(pymysql.OperationalError):  # The end of the script kills the source.
            connection = source.connect()
            while True:
                query(connection, "UPDATE d.t SET version = version + 1 WHERE id = 1", "INSERT INTO d.t (id, amount) VALUES (2, 0), (2, 7), (2, 14)", "DELETE FROM d.t WHERE id = 2", "DO SLEEP(0.005)")

    threading.Thread(target=update_rows, daemon=True).start()
    cluster.follow(source, differing_table="" if IS_CONTROL else "d.t")
    result = cluster.run("migrate", "verify", check=False)
    expected, actual = source.query(READ), cluster.nodes[0].query(READ)
    expect((result.returncode == 0) == (actual == expected), f"quotient: expected {expected}, actual {actual}; verify printed {result.stdout + result.stderr!r}")


run_scenario(check_scenario)
