"""OPS-1: "A node with an empty directory at a member's address replaces that member ... It needs no operator step, only a leader"
(docs/consensus.md).

Trigger: a node is added with --peers naming one member, which it replaces. It then loses its disk and restarts with the same flags.
Control: that member is not removed.
Expected: the node rejoins.
Actual: it waits indefinitely for the removed member, although the leader keeps dialing it.
Cause (proven by the control): queryPeers (internal/consensus/peer_status.go:76) asks only --peers, because serveLink
(internal/consensus/peers.go:127) records a caller's address only once a replica runs.
"""
import shutil

from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until


def scenario() -> None:
    cluster, extension = Cluster(), Cluster(1, start=False)
    added = extension.nodes[0]
    added.command = [f"--peers=127.0.0.1:{cluster.peer_ports[0]}" if flag.startswith("--peers=") else flag for flag in added.command]
    cluster.run("member", "add", f"127.0.0.1:{extension.peer_ports[0]}")
    extension.start()
    if not IS_CONTROL:
        cluster.run("member", "remove", cluster.nodes[0].address)
        wait_until(lambda: not cluster.nodes[0].is_running(), "the exit of the removed node")
    added.kill()
    shutil.rmtree(added.data_directory)
    added.start()
    try:
        wait_until(lambda: added.query("SHOW DATABASES"), "the wiped node", 20)
    except TimeoutError:
        expect(False, f"{cluster.get_leader().address} leads, but the wiped node does not rejoin: {added.log_path.read_text().splitlines()[-2:]}")


run_scenario(scenario)
