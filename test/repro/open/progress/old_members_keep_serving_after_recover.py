"""OPS-4: "A surviving member of the previous cluster stops when it meets the new one" (docs/consensus.md).

Trigger: after `recover` on one of three nodes, both other nodes are started with their old directories, without a reboot.
Control: only one of them is started.
Expected: they stop, as one alone does.
Actual: they elect a leader, keep dialing the recovered node, and acknowledge writes that the new cluster never gets.
Cause (proven by the control): internal/consensus/maintenance.go:33 calls checkNotForeign only while there is no leader, and the
refused handshakes with the new cluster are ignored.
"""
import subprocess
import time

from harness import IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster()
    recovered, *old_members = cluster.nodes
    recovered.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "SELECT * FROM d.t")
    for node in cluster.nodes:
        node.kill()
    subprocess.run([TRANSLOAD, "recover", "--accept-data-loss", *recovered.command[2:]], check=True, capture_output=True)
    recovered.start()
    wait_until(lambda: recovered.query("SHOW DATABASES"), "the recovered node")
    recovered.query("INSERT INTO d.t VALUES (1)")
    for node in old_members[:1] if IS_CONTROL else old_members:
        node.start()
    time.sleep(15)
    if old_members[0].is_running():
        rows = old_members[0].query("INSERT INTO d.t VALUES (2)", "SELECT * FROM d.t")
        expect(False, f"an old member still accepts writes and has {rows}, while the new cluster has {recovered.query('SELECT * FROM d.t')}")


run_scenario(scenario)
