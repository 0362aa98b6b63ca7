"""Through a follower, a transaction's FIRST read of a view or function that was replaced after its snapshot gets 1412.

Promise: TXN-1, SQL-1. MySQL and the leader return the rows. Plain use: CREATE OR REPLACE VIEW in a deployment.
Cause: with hasSharedSnapshot, CheckSnapshotObject (txn/object_lock.go) assumes that every object was read. CheckRepeatedRead then
finds that it was not, and for that reason keeps the error.
--control connects to the leader.
"""

from harness import IS_CONTROL, Cluster, MySQL, expect, pymysql, query, run_scenario


def read_replaced_view(server):
    server.query("CREATE DATABASE shop", "USE shop", "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)",
                 "CREATE TABLE other (id INT PRIMARY KEY)", "CREATE VIEW v AS SELECT id FROM t")
    with server.connect(database="shop") as connection:
        query(connection, "BEGIN", "SELECT * FROM other", "SELECT * FROM other")
        server.query("CREATE OR REPLACE VIEW v AS SELECT id FROM t WHERE id > 0", database="shop")
        try:
            return query(connection, "SELECT * FROM v")
        except pymysql.MySQLError as error:
            return error.args[0]


def compare_servers():
    cluster = Cluster(3)
    expected, actual = read_replaced_view(MySQL()), read_replaced_view(cluster.get_leader() if IS_CONTROL else cluster.get_followers()[0])
    expect(actual == expected, f"MySQL {expected}, Transload {actual}")


run_scenario(compare_servers)
