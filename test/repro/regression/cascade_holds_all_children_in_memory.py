"""A cascade into 600 MB of child rows stays within twice a memory budget of 256 MiB."""
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import IS_CONTROL, Cluster, Server, expect, run_scenario

BUDGET_MIB, TOLERATED_MIB = 256, 512


def get_anonymous_mib(node: Server) -> int:
    return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) >> 10


def scenario() -> None:
    node = Cluster(1, [f"--memory={BUDGET_MIB}MiB"]).get_leader()
    node.query(
        "CREATE DATABASE d", "USE d", "CREATE TABLE parent (id INT PRIMARY KEY)", "INSERT INTO parent VALUES (1)",
        "CREATE TABLE child (id INT AUTO_INCREMENT PRIMARY KEY, parent_id INT, body TEXT, FOREIGN KEY (parent_id) REFERENCES parent (id) ON DELETE CASCADE)",
        *["INSERT INTO child (parent_id, body) VALUES " + ",".join(["(1, REPEAT('x', 10000))"] * 200)] * 300)
    peak_mib = 0
    with ThreadPoolExecutor() as pool:
        deletion = pool.submit(node.query, "BEGIN", "DELETE FROM d.child" if IS_CONTROL else "DELETE FROM d.parent", "ROLLBACK")
        while not deletion.done() and peak_mib <= TOLERATED_MIB:
            peak_mib = max(peak_mib, get_anonymous_mib(node))
            time.sleep(0.05)
        node.kill()
    expect(peak_mib <= TOLERATED_MIB, f"the node was stopped at {peak_mib} MiB, with --memory={BUDGET_MIB}MiB")
    print(f"peak: {peak_mib} MiB")


run_scenario(scenario)
