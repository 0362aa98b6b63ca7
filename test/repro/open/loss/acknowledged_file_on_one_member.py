"""P1, OPS-1: an acknowledged write survives the loss of any minority, and membership changes lose no write.

Trigger: a large transaction commits on three of five nodes while two are down. Those return over slow links, get the log at once,
and begin to download its files. The operator removes the two other followers, and the leader's machine is then lost.
Control: the same rows are written in small transactions, which travel in the log.
Expected: a removal waits, or is refused, until a quorum of the rest has the write, as in the control.
Actual: both removals succeed at once. One of three machines is lost, and the acknowledged rows are on no member. The other
two wait for the file without end, and answer no query.
Cause (proven): internal/consensus/change.go:238 checks only that the remaining voters answer. Raft's commit of the change proves
that they have the earlier entries, but a follower acknowledges an entry without its files (internal/consensus/applier.go:44).
"""
import contextlib
import socket
import time

from harness import IS_CONTROL, Cluster, Link, expect, run_scenario, wait_until

BYTES_PER_SECOND = 4 << 20
slow_links: set[Link] = set()


def relay_with_limit(link: Link, source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)
            if link in slow_links:
                time.sleep(len(data) / BYTES_PER_SECOND)
    for endpoint in source, destination:
        with contextlib.suppress(OSError):
            endpoint.shutdown(socket.SHUT_RDWR)


def scenario() -> None:
    Link._relay = relay_with_limit
    cluster = Cluster(5, flags=["--memory=512MiB"], with_links=True)
    leader, followers = cluster.get_leader(), cluster.get_followers()
    removed, returning = followers[:2], followers[2:]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, payload BLOB)")
    for node in returning:
        node.kill()
    transaction_count = 20 if IS_CONTROL else 1
    leader.query(*["INSERT INTO d.t (payload) VALUES " + ",".join(["(RANDOM_BYTES(1000))"] * (20000 // transaction_count))] * transaction_count)

    slow_links.update(link for pair, link in cluster.links.items() if any(cluster.nodes[index] in returning for index in pair))
    for node in returning:
        node.start()
    for node in removed:
        wait_until(lambda: cluster.run("member", "remove", node.address, check=False).returncode == 0, "the removal")
        node.kill()
    leader.kill()
    try:
        rows = wait_until(lambda: returning[0].query("SELECT COUNT(*) FROM d.t"), "a read", 30)
    except TimeoutError:
        reasons = [line.partition("msg=")[2] for line in returning[0].log_path.read_text().splitlines() if "msg=waiting" in line]
        expect(False, f"two of three members run, and answer no read after 30 s: {reasons[-1]}")
    expect(rows == [(20000,)], f"20000 rows were acknowledged, and the cluster has {rows}")


run_scenario(scenario)
