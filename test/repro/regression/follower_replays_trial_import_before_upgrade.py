"""A standby that is redirected to a cluster which release 96ea947 has promoted replays that cluster's trial import, with its DROP DATABASE.

STANDBY-2. Control: no trial import.
"""
import os
import signal

import pymysql

from harness import IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario

TABLE_DEFINITION = "CREATE TABLE shop.customers (id INT PRIMARY KEY)"


def check_scenario() -> None:
    east, west, follower = (Cluster(1, binary=os.environ["TRANSLOAD_96EA947"]) for _ in range(3))
    east.nodes[0].query("CREATE DATABASE shop", TABLE_DEFINITION, "INSERT INTO shop.customers VALUES (1), (2)")
    if not IS_CONTROL:
        west.nodes[0].query("CREATE DATABASE IF NOT EXISTS shop", "DROP TABLE IF EXISTS shop.customers", TABLE_DEFINITION, "DROP DATABASE shop")
    for cluster in west, follower:
        cluster.follow(east.nodes[0])
    west.run("migrate", "cutover")
    west.run("migrate", "finish")
    west.nodes[0].query("CREATE DATABASE later", "CREATE TABLE later.t (id INT PRIMARY KEY)")
    for cluster in west, follower:
        cluster.nodes[0].kill(signal.SIGTERM)
        cluster.binary = cluster.nodes[0].command[0] = TRANSLOAD
        cluster.start()
    follower.run("migrate", "resume", "--source", west.nodes[0].url)
    result = follower.run("migrate", "wait", check=False)
    try:
        rows = follower.nodes[0].query("TABLE later.t", "TABLE shop.customers")
    except pymysql.MySQLError as error:
        rows = error
    expect(rows == [(1,), (2,)], f"rows: expected 1 and 2, actual {rows!r}; {result.stderr}")


run_scenario(check_scenario)
