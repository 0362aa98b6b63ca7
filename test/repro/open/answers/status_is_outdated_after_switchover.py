"""MIG-19: the status has a lag of 0 until the next login, although the source's address leads to a server with more transactions.

Cause: accounts can limit their logins; see journal/bug-stream-stays-on-demoted-source.md.
"""
import time

from harness import Cluster, Link, MySQL, expect, run_scenario


def scenario() -> None:
    demoted, promoted, cluster = MySQL(), MySQL(), Cluster(1)
    demoted.query("CREATE DATABASE d")
    promoted.query(f"SET gtid_next = '{demoted.query('SELECT @@gtid_executed')[0][0]}'", "CREATE DATABASE d")
    link = Link(demoted.port)
    demoted.url = demoted.url.replace(demoted.address, f"127.0.0.1:{link.port}")
    cluster.follow(demoted)
    link.target_port = promoted.port
    promoted.query("CREATE TABLE d.t (id INT PRIMARY KEY)")
    time.sleep(2)
    expect(cluster.get_status()["migration"]["stream"]["lag_seconds"] or cluster.nodes[0].query("SHOW TABLES FROM d"), "the lag is 0 without the new table")


run_scenario(scenario)
