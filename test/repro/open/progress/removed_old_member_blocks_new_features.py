"""UPG-2: the restrictions of a mixed cluster end once every member runs this release.

Trigger: two of three nodes of release 4e7f83e are upgraded. The third is cut off and retired with `member remove`. When the
network returns, it learns of its removal and exits. Control: it is killed while it is cut off.
Expected: CREATE EVENT works, since every member runs this release.
Actual: it gets error 1290, "a member runs an earlier release", until the leader is restarted.
Cause (proven by the control): internal/consensus/peers.go:46 deletes a removed member's report once, but receiveFrames records
its later reports, and SupportsEntryFormat (internal/consensus/report.go:74) counts every recorded report forever.
"""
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
