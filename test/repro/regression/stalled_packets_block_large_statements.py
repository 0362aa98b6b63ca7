"""Clients that stall within a large command do not keep those of others waiting."""
import time

import pymysql
from harness import IS_CONTROL, PASSWORD, Cluster, expect, run_scenario


def scenario() -> None:
    node = Cluster(1).nodes[0]
    node.query(f"CREATE USER guest IDENTIFIED BY '{PASSWORD}'")
    stalled = [node.connect(user="guest") for _ in range(4)]
    for connection in [] if IS_CONTROL else stalled:
        connection._sock.sendall(b"\xff\xff\xff\x00\x03SELECT '")
    time.sleep(1)
    try:
        node.query(f"SELECT LENGTH('{'a' * 200_000}')", read_timeout=20)
    except pymysql.MySQLError as error:
        expect(False, f"a statement of 200 KB from root failed after the others stalled: {error}")


run_scenario(scenario)
