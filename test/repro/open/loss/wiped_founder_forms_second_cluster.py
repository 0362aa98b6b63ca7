"""P7, OPS-1: a node with an empty disk rejoins and catches up before it answers.

Trigger: a cluster starts as one node and grows to three with `member add`. The first node loses its disk, and is started
"with an empty --data-dir and the same flags" (docs/operations.md). Control: an added node loses its disk instead.
Expected: it rejoins, or serves nothing.
Actual: it forms a new, empty cluster at the member's address, answers /health/leader with 200, shows no database and acknowledges
writes, while the other two nodes continue as the real cluster.
Cause (proven): internal/consensus/join.go:60 bootstraps when all of --peers are empty, although they are a minority of the
present members, and although those members keep dialing it.
"""
import shutil
import time

from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster(start=False)
    founder, *added = cluster.nodes
    peer_addresses = [f"127.0.0.1:{port}" for port in cluster.peer_ports]
    for node in cluster.nodes:
        node.command = [f"--peers={peer_addresses[0]}" if flag.startswith("--peers=") else flag for flag in node.command]
        node.start()
    wait_until(lambda: founder.query("SHOW DATABASES"), "the first node")
    for address in peer_addresses[1:]:
        cluster.run("member", "add", address)
    wait_until(lambda: sorted(node["role"] for node in cluster.get_status()["nodes"]) == ["follower", "follower", "leader"], "three voters")
    schema = "CREATE DATABASE IF NOT EXISTS d", "CREATE TABLE IF NOT EXISTS d.t (id INT PRIMARY KEY)"
    founder.query(*schema, "INSERT INTO d.t VALUES (1)")

    wiped = added[0] if IS_CONTROL else founder
    wiped.kill()
    shutil.rmtree(wiped.data_directory)
    wiped.start()
    time.sleep(5)
    try:
        rows = wait_until(lambda: wiped.query(*schema, "REPLACE INTO d.t VALUES (2)", "SELECT id FROM d.t ORDER BY id"), "the wiped node", 15)
    except TimeoutError:
        return
    others = added[1].query("SELECT id FROM d.t ORDER BY id")
    expect(rows == others == [(1,), (2,)], f"rows 1 and 2 were acknowledged; the wiped node has {rows}, and the others have {others}")


run_scenario(scenario)
