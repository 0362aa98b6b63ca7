"""LIMIT-5, LIMIT-6: a stalled client is closed, and does not take the node from others.

Trigger: four clients without any privilege each send the header of a 16 MiB command, and then nothing, as
clients do whose network fails during an upload. Control: they stay idle without sending the header.
Expected: as in MySQL, others are served, and net_read_timeout (30 s) closes the stalled connections.
Actual: every command of 128 KiB or more from any account waits 30 s, gets 1041 and loses its connection,
until wait_timeout (8 hours) closes the stalled clients.
Cause (proven by reading): internal/server/connection.go:221 reserves max_allowed_packet from the node's 256 MiB when it
sees such a header, and the read that follows has no deadline.
"""
import time

import pymysql
from harness import IS_CONTROL, PASSWORD, Cluster, expect, run_scenario


def scenario() -> None:
    node = Cluster(1).nodes[0]
    node.query(f"CREATE USER guest IDENTIFIED BY '{PASSWORD}'")
    stalled = [node.connect(user="guest") for _ in range(4)]
    for connection in [] if IS_CONTROL else stalled:
        connection._sock.sendall(b"\xff\xff\xff\x00\x03SELECT '")
    time.sleep(1 if IS_CONTROL else 15)
    try:
        node.query(f"SELECT LENGTH('{'a' * 200_000}')")
    except pymysql.MySQLError as error:
        expect(False, f"a statement of 200 KB from root failed 45 s after the others stalled: {error}")


run_scenario(scenario)
