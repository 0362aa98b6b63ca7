"""net_read_timeout closes a client that stalls within the file of LOAD DATA LOCAL, which releases its locks."""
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
