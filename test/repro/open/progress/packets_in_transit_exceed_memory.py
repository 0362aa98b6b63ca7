"""Large packets that clients have sent only in part take a node beyond --memory (K82).

Control: one client sends such a packet.
"""
# Depends on timing.
import concurrent.futures
import contextlib
import re
from pathlib import Path

import pymysql

from harness import IS_CONTROL, Cluster, expect, run_scenario

MEMORY_MIB = 256
PARTIAL_PACKET = b"\xfe\xff\xff\x00\x03SELECT '" + b"a" * (15 << 20)


def send_partial_packet(connection: pymysql.Connection) -> None:
    connection._sock.settimeout(3)
    with contextlib.suppress(OSError):  # The node stops reading at its limit.
        connection._sock.sendall(PARTIAL_PACKET)


def check_scenario() -> None:
    node = Cluster(1, [f"--memory={MEMORY_MIB}MiB"]).nodes[0]
    connections = [node.connect() for _ in range(1 if IS_CONTROL else 24)]
    with concurrent.futures.ThreadPoolExecutor(len(connections)) as executor:
        list(executor.map(send_partial_packet, connections))
    peak_mib = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) >> 10
    expect(peak_mib <= MEMORY_MIB, f"the node has used {peak_mib} MiB with --memory={MEMORY_MIB}MiB")


run_scenario(check_scenario)
