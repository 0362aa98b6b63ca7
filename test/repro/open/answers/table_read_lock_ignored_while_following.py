"""P3, TXN-1: reads show a committed prefix, and a change of a locked row by the stream gives an error.

Harm: answers
Regression: no
Trigger: while the cluster follows, a session reads two tables under LOCK TABLES ... READ, as mysqldump does by default, and the source moves
an amount from one to the other between the reads. --global uses FLUSH TABLES WITH READ LOCK.
Expected: a total of 100, or an error.
Actual: a total of 110, a state that never existed.
Control: the reads are FOR SHARE in a transaction, which gets 1213.
Cause: the stream does not wait for table locks, and streamedReads (5c1fafd) covers only the row locks of one transaction.
"""

import contextlib
import sys

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until

LOCK = "FLUSH TABLES WITH READ LOCK" if "--global" in sys.argv else "LOCK TABLES a READ, b READ"


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE a (id INT PRIMARY KEY, n INT)", "CREATE TABLE b LIKE a",
                 "INSERT INTO a VALUES (1, 100)", "INSERT INTO b VALUES (1, 0)")
    cluster.follow(source)
    begin, suffix = ("BEGIN", "FOR SHARE") if IS_CONTROL else (LOCK, "")
    with node.connect(database="d") as connection:
        try:
            total = query(connection, begin, f"SELECT n FROM a {suffix}")[0][0]
            source.query("USE d", "BEGIN", "UPDATE a SET n = n - 10", "UPDATE b SET n = n + 10", "COMMIT")
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: node.query("SELECT n FROM d.b") == [(10,)], "the update on the cluster", 5)
            total += query(connection, f"SELECT n FROM b {suffix}")[0][0]
        except pymysql.MySQLError as error:
            if error.args[0] in (1152, 1213, 1235, 1290):
                return
            raise
    expect(total == 100, f"under {begin}, the total is {total} instead of 100")


run_scenario(scenario)
