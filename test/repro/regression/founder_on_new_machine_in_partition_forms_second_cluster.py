"""P7: a node with an empty disk catches up before it answers.

Trigger: a cluster grows from one node to three. The first node's machine is replaced, and the new one starts with the same flags while it is cut off.
Control: the machine only loses its data directory and reboots.
"""
import os
import shutil
import time
from pathlib import Path

from harness import IS_CONTROL, WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster(with_links=True, start=False)
    founder, *added = cluster.nodes
    peer_addresses = [f"127.0.0.1:{port}" for port in cluster.peer_ports]
    for node in cluster.nodes:
        node.command = [f"--peers={peer_addresses[0]}" if flag.startswith("--peers=") else flag for flag in node.command]
        node.start()
    cluster.send_init()
    wait_until(lambda: founder.query("SHOW DATABASES"), "the first node")
    for address in peer_addresses[1:]:
        cluster.run("member", "add", address)
    wait_until(lambda: sorted(node["role"] for node in cluster.get_status()["nodes"]) == ["follower", "follower", "leader"], "three voters")
    schema = "CREATE DATABASE IF NOT EXISTS d", "CREATE TABLE IF NOT EXISTS d.t (id INT PRIMARY KEY)"
    founder.query(*schema, "INSERT INTO d.t VALUES (1)")

    wiped = founder
    wiped.kill()
    persistent_path = Path(f"/var/tmp/transload-{os.getuid()}") / next((WITNESS_DIRECTORY / str(wiped.port)).glob("membership-*")).stem
    shutil.rmtree(wiped.data_directory)
    shutil.rmtree(WITNESS_DIRECTORY / str(wiped.port))
    if not IS_CONTROL:
        persistent_path.unlink()
    cluster.isolate(wiped)
    wiped.start()
    time.sleep(5)
    try:
        rows = wait_until(lambda: wiped.query(*schema, "REPLACE INTO d.t VALUES (2)", "SELECT id FROM d.t ORDER BY id"), "the wiped node", 15)
    except TimeoutError:
        return
    others = added[1].query("SELECT id FROM d.t ORDER BY id")
    expect(rows == others == [(1,), (2,)], f"rows 1 and 2 were acknowledged; the wiped node has {rows}, and the others have {others}")


run_scenario(scenario)
