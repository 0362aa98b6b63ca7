"""A standby reports lag_seconds = 0 while its source node is cut off and the primary commits, if the primary defaults to local reads.

The lag monitor reads @@gtid_executed with the primary's global transload_read_consistency, so the cut-off node keeps answering.

MIG-22 (lag_seconds never understates), STANDBY-1.
Control: the primary keeps linearizable reads.
"""
import time

from harness import IS_CONTROL, Cluster, expect, run_scenario

DELAY_SECONDS = 8


def check_scenario() -> None:
    primary, standby = Cluster(3, with_links=True), Cluster(1)
    leader, follower = primary.get_leader(), primary.get_followers()[0]
    leader.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)")
    if not IS_CONTROL:
        leader.query("SET GLOBAL transload_read_consistency = 'local'")
    time.sleep(0.5)
    standby.follow(follower)
    primary.isolate(follower)
    leader.query("INSERT INTO shop.orders VALUES (1)")
    time.sleep(DELAY_SECONDS)
    stream = standby.get_status()["migration"]["stream"]
    expect(stream["lag_seconds"] >= DELAY_SECONDS - 1 or stream.get("lag_is_unknown"),
           f"the standby has lacked an acknowledged row for {DELAY_SECONDS} s, and its status is {stream}")


run_scenario(check_scenario)
