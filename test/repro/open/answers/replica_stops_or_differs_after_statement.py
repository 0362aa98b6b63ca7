"""BINLOG-1: a MySQL replica of the cluster keeps following it and has its rows.

Triggers. Control: the replica follows a MySQL server, with the same statements.
1. ADD COLUMN ... AUTO_INCREMENT on a partitioned or MyISAM table. The cluster numbers the rows in key order and the replica in physical
   order, so each row silently has another id there. Cause (proven by reading): internal/sql/ddl/numbering.go:48 refuses that only from the
   source and while the old source follows.
2. CREATE USER ... IDENTIFIED BY in a /*!50701 ... */ comment. The binlog lacks the end of the comment, and the replica stops with
   error 1064. Cause (a lead): internal/sql/accounts/editor.go:35 takes a text that ends at the last token.
"""
import contextlib

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until

TABLE_OPTIONS = {"d.partitioned": "PARTITION BY HASH (n) PARTITIONS 2", "d.myisam": "ENGINE=MyISAM"}
ERROR_QUERY = "SELECT last_error_message FROM performance_schema.replication_applier_status_by_worker WHERE last_error_number"


def scenario() -> None:
    source, replica = MySQL() if IS_CONTROL else Cluster(1).get_leader(), MySQL()
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {source.port}, SOURCE_USER = '{source.user}', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_AUTO_POSITION = 1, GET_SOURCE_PUBLIC_KEY = 1", "START REPLICA")
    source.query("CREATE DATABASE d")
    for table, options in TABLE_OPTIONS.items():
        source.query(f"CREATE TABLE {table} (n INT PRIMARY KEY) {options}", f"INSERT INTO {table} VALUES (3), (1), (2)")
        with contextlib.suppress(pymysql.NotSupportedError):
            source.query(f"ALTER TABLE {table} ADD id INT AUTO_INCREMENT, ADD KEY (id)")
    with contextlib.suppress(pymysql.NotSupportedError):
        source.query("/*!50701 CREATE USER app IDENTIFIED BY 'x' */")
    [(executed,)] = source.query("SELECT @@global.gtid_executed")
    wait_until(lambda: replica.query(ERROR_QUERY) or replica.query(f"SELECT GTID_SUBSET('{executed}', @@gtid_executed)") == [(1,)], "the replica")
    failures = [message for (message,) in replica.query(ERROR_QUERY)]
    for table in TABLE_OPTIONS:
        expected, actual = (server.query(f"SELECT n, id FROM {table} ORDER BY n") for server in (source, replica))
        if actual != expected:
            failures.append(f"{table} has {expected}, but {actual} on the replica")
    expect(not failures, "\n".join(failures))


run_scenario(scenario)
