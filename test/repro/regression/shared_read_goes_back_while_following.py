"""While the cluster follows its source, a locking read is current, and gets 1213 exactly if the stream has changed what was locked before."""

import pymysql

from harness import Cluster, MySQL, expect, query, run_scenario, wait_until

READ = "SELECT n FROM t WHERE id = 5"
# A case is the condition of the first locking read, a change on the source, and whether the two conflict.
CASES = [
    ("WHERE id = 1", "DO 0", False), ("WHERE id = 1", "UPDATE t SET n = 1 WHERE id = 1", True), ("WHERE id = 2", "INSERT INTO t VALUES (2, 2, 0)", True),
    ("WHERE k = 1", "DO 0", False), ("WHERE k = 1", "UPDATE t SET n = 1 WHERE id = 1", True), ("WHERE id < 4", "INSERT INTO t VALUES (3, 3, 0)", True),
    ("ORDER BY id LIMIT 1", "DO 0", False), ("ORDER BY id DESC LIMIT 1", "DO 0", False), ("ORDER BY id DESC LIMIT 1", "DELETE FROM t WHERE id = 9", True),
]


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, k INT, n INT, KEY (k))")
    cluster.follow(source)
    node = cluster.get_leader()
    for version, (condition, change, is_conflict) in enumerate(CASES, start=1):
        source.query("USE d", "BEGIN", "DELETE FROM t", f"INSERT INTO t VALUES (1, 1, 0), (5, 5, {-version}), (9, 9, 0)", "COMMIT")
        wait_until(lambda: node.query("USE d", READ) == [(-version,)], "the rows on the cluster")
        with node.connect(database="d") as connection:
            query(connection, "BEGIN", f"SELECT n FROM t {condition} FOR SHARE")
            source.query("USE d", change, f"UPDATE t SET n = {version} WHERE id = 5")
            wait_until(lambda: node.query("USE d", READ) == [(version,)], "the update on the cluster")
            try:
                actual = query(connection, READ + " FOR SHARE")
            except pymysql.MySQLError as error:
                actual = error.args[0]
        expected = 1213 if is_conflict else [(version,)]
        expect(actual == expected, f"after a lock {condition} and {change}, the read gives {actual} instead of {expected}")


run_scenario(scenario)
