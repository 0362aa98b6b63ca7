"""The report of a removed member of an earlier release does not restrict new features."""
import os
import signal
import time

import pymysql

from harness import IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster(with_links=True, binary=os.environ["TRANSLOAD_4E7F83E"])
    *upgraded, retired = cluster.nodes
    cluster.nodes[0].query("CREATE DATABASE d")
    cluster.binary = TRANSLOAD
    for node in upgraded:
        node.kill(signal.SIGTERM)
        node.command[0] = TRANSLOAD
        cluster.start()
    cluster.run("member", "transfer-leader", upgraded[0].address)
    cluster.isolate(retired)
    time.sleep(1)
    cluster.run("member", "remove", retired.address)
    if IS_CONTROL:
        retired.kill()
    else:
        cluster.heal()
    wait_until(lambda: not retired.is_running(), "the exit of the removed node")
    time.sleep(15)
    try:
        upgraded[0].query("CREATE EVENT d.e ON SCHEDULE EVERY 1 DAY DO DO 1")
    except pymysql.MySQLError as error:
        expect(False, f"15 s after the last old node has exited: {error}")


run_scenario(scenario)
