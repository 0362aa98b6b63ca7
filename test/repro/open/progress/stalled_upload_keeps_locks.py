"""LIMIT-6, SQL-6: a stalled client is closed; a variable that would change behavior acts as in MySQL or accepts only its default.

Trigger: a client stops sending in the middle of the file of LOAD DATA LOCAL, such as when its process is suspended or its input pipe
stalls. Control: it stops between the statements of a transaction.
Expected: the connection is closed after net_read_timeout, as in MySQL, or at least after wait_timeout, which releases its locks.
Actual: no timeout applies. The statement keeps its row locks for as long as the socket is open, and other writers get error 1205.
Cause (proven by reading): internal/server/local_file.go:55 reads without a deadline, and internal/server/watchdog.go:66 watches only
writes and idle connections. net_read_timeout can be set and has no effect.
"""
import time

import pymysql

from harness import IS_CONTROL, Cluster, Violation, query, run_scenario

COM_QUERY = 3


def scenario() -> None:
    node = Cluster(1).get_leader()
    node.query("SET GLOBAL local_infile = 1", "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    stalled = node.connect(local_infile=True)
    query(stalled, "SET net_read_timeout = 2, wait_timeout = 2")
    if IS_CONTROL:
        query(stalled, "BEGIN", "INSERT INTO d.t VALUES (1)")
    else:
        stalled._execute_command(COM_QUERY, "LOAD DATA LOCAL INFILE 'ids' INTO TABLE d.t")
        stalled._read_packet()
        stalled.write_packet(b"".join(b"%d\n" % number for number in range(20000)))
    time.sleep(1)
    try:
        node.query("SET innodb_lock_wait_timeout = 15", "INSERT INTO d.t VALUES (1)")
    except pymysql.MySQLError as error:
        raise Violation(f"a client with timeouts of 2 s still holds its locks after 16 s of silence: {error}") from None


run_scenario(scenario)
