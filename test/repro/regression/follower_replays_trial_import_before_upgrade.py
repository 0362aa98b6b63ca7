"""A standby that is redirected to a cluster which release 96ea947 has promoted replays that cluster's trial import, with its DROP DATABASE.

STANDBY-2. Control: no trial import.
"""
from pathlib import Path

import pymysql

from fixtures import SOURCE_PORT, SQL_PORT, load_data, reserve_ports, start_writer, store_data, unpack_fixture
from harness import IS_CONTROL, expect, run_scenario

TABLE_DEFINITION = "CREATE TABLE shop.customers (id INT PRIMARY KEY)"


def promote_standby(binary: str, directory: Path) -> None:
    east, west, follower = start_writer(binary, SOURCE_PORT), start_writer(binary, SQL_PORT), start_writer(binary)
    east.nodes[0].query("CREATE DATABASE shop", TABLE_DEFINITION, "INSERT INTO shop.customers VALUES (1), (2)")
    if not IS_CONTROL:
        west.nodes[0].query("CREATE DATABASE IF NOT EXISTS shop", "DROP TABLE IF EXISTS shop.customers", TABLE_DEFINITION, "DROP DATABASE shop")
    for cluster in west, follower:
        cluster.follow(east.nodes[0])
    west.run("migrate", "cutover")
    west.run("migrate", "finish")
    west.nodes[0].query("CREATE DATABASE later", "CREATE TABLE later.t (id INT PRIMARY KEY)")
    for name, cluster in ("follower", follower), ("west", west), ("east", east):
        store_data(cluster, directory / name)


def check_scenario() -> None:
    reserve_ports()
    directory = unpack_fixture("promoted-standby", "96ea947", promote_standby)
    _, west, follower = load_data(directory / "east", SOURCE_PORT), load_data(directory / "west", SQL_PORT), load_data(directory / "follower")
    follower.run("migrate", "resume", "--source", west.nodes[0].url)
    result = follower.run("migrate", "wait", check=False)
    try:
        rows = follower.nodes[0].query("TABLE later.t", "TABLE shop.customers")
    except pymysql.MySQLError as error:
        rows = error
    expect(rows == [(1,), (2,)], f"rows: expected 1 and 2, actual {rows!r}; {result.stderr}")


run_scenario(check_scenario)
