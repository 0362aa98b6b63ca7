"""CORE-4: a leader steps down when proposals have waited for 16 election timeouts, 8 s by default, while nothing is applied.

Trigger: a DELETE with 1.6 GB of old rows, which is committed as bulk files, beside small writes. The election timeout is 50 ms.
Control: the rows are deleted in small transactions.
Actual: a small write has no outcome until the apply ends.
Cause: see journal/bugs-consensus.md#bulk-apply-outlasts-progress-timeout.
"""
# Depends on timing.
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, expect, query, run_scenario

BATCH_COUNT = 400
PROGRESS_TIMEOUT = 16 * 0.05


def scenario() -> None:
    node = Cluster(1, flags=["--memory=256MiB", "--election-timeout=50ms"]).get_leader()
    node.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)", "CREATE TABLE other LIKE t",
               *["INSERT INTO t VALUES " + ",".join(["()"] * 1000)] * BATCH_COUNT, f"ALTER TABLE t ADD note VARCHAR(4000) CHARSET latin1 DEFAULT '{'x' * 4000}'")
    longest_wait, writer = 0.0, node.connect()
    with ThreadPoolExecutor() as executor:
        deletion = executor.submit(node.query, *["DELETE FROM d.t LIMIT 1000"] * BATCH_COUNT if IS_CONTROL else ["DELETE FROM d.t"])
        while not deletion.done():
            start_time = time.monotonic()
            query(writer, "INSERT INTO d.other VALUES ()")
            longest_wait = max(longest_wait, time.monotonic() - start_time)
            time.sleep(0.05)
        deletion.result()
    expect(longest_wait < PROGRESS_TIMEOUT, f"a write waited for {longest_wait:.1f} s, and the leader did not step down")


run_scenario(scenario)
