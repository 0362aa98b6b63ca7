"""The log index in a survivor's status covers only entries that `recover` can keep."""
import contextlib
import json
import shutil
import socket
import subprocess
import time

from harness import IS_CONTROL, TRANSLOAD, Cluster, Link, expect, run_scenario, wait_until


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


def read_last_index(node) -> int:
    result = subprocess.run([TRANSLOAD, "status", "--json", "--cluster", node.address], capture_output=True, text=True)
    members = json.loads(result.stdout or "{}").get("nodes") or []
    return next((member.get("last_index", 0) for member in members if member["sql_address"] == node.address), 0)


def scenario() -> None:
    Link._relay = relay_with_limit
    cluster = Cluster(5, flags=["--memory=512MiB"], with_links=True)
    leader, (returning, current, *lost) = cluster.get_leader(), cluster.get_followers()
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, payload BLOB)")
    returning.kill()
    transaction_count = 20 if IS_CONTROL else 1
    leader.query(*["INSERT INTO d.t (payload) VALUES " + ",".join(["(RANDOM_BYTES(1000))"] * (20000 // transaction_count))] * transaction_count)
    leader.query(*["INSERT INTO d.t () VALUES ()"] * 100)
    assert current.query("SELECT COUNT(*) FROM d.t") == [(20100,)]
    current.kill()
    leader.query("INSERT INTO d.t () VALUES ()")
    slow_links.update(link for pair, link in cluster.links.items() if cluster.nodes.index(returning) in pair)
    final_index = read_last_index(leader)
    returning.start()
    wait_until(lambda: read_last_index(returning) >= final_index, "the returning node's log")
    for node in leader, *lost:
        node.kill()
    current.start()
    indexes = {node: wait_until(lambda: read_last_index(node), "a status") for node in (current, returning)}
    chosen = max(indexes, key=indexes.get)
    for node in cluster.nodes:
        node.kill()
        if node is not chosen:
            shutil.rmtree(node.data_directory)
    slow_links.clear()
    subprocess.run([TRANSLOAD, "recover", "--accept-data-loss", *chosen.command[2:]], check=True, stderr=subprocess.DEVNULL)
    cluster.start()
    row_count = chosen.query("SELECT COUNT(*) FROM d.t")[0][0]
    expect(row_count >= 20100, f"the survivor at index {indexes[chosen]} kept {row_count} rows; the one at index {indexes[current]} had 20100")


run_scenario(scenario)
