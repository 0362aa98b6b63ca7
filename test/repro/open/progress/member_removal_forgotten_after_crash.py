"""CORE-5, OPS-1: a cluster recovers by itself once all of its machines are back.

Trigger: `member remove` succeeds, the removed machine is retired, no write follows, and the others lose power.
With --two-nodes, a cluster of two shrinks to one, and a kill of that process suffices.
Control: one write follows the removal.
Expected: the remaining members, which are all back with their disks, elect a leader.
Actual: each has forgotten that the removal is committed, and waits without end for the removed machine.
Cause (proven): internal/consensus/appender.go:107 stores a new commit index only with the next entries, and adoptConfiguration
(internal/consensus/loop.go:221) does not store the configuration. At the start, alignLog (internal/consensus/store.go:221) adopts
only configurations up to the stored commit index.
"""
import shutil
import sys
import time

from harness import IS_CONTROL, WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until

HAS_TWO_NODES = "--two-nodes" in sys.argv


def scenario() -> None:
    cluster = Cluster(2 if HAS_TWO_NODES else 6, flags=["--memory=512MiB"])
    leader, removed = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    cluster.run("member", "remove", removed.address)
    if IS_CONTROL:
        leader.query("INSERT INTO d.t VALUES (2)")
    time.sleep(5)

    for node in cluster.nodes:
        if node.is_running():
            node.pause()
    for node in cluster.nodes:
        node.kill()
        if not HAS_TWO_NODES:
            shutil.rmtree(WITNESS_DIRECTORY / str(node.port))
    for node in cluster.nodes:
        if node is not removed:
            node.start()
    try:
        wait_until(lambda: leader.query("SELECT id FROM d.t"), "a read", 25)
    except TimeoutError:
        reasons = [line.partition("msg=")[2] for line in leader.log_path.read_text().splitlines() if "msg=waiting" in line]
        expect(False, f"no read 25 s after all members were back: {reasons[-1]}")


run_scenario(scenario)
