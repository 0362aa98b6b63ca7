"""A follower that installs snapshots beside open transactions stays near its memory budget."""
import re
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, expect, query, run_scenario, wait_until

BUDGET_MIB = 512


def scenario() -> None:
    cluster = Cluster(flags=[f"--memory={BUDGET_MIB}MiB", "--log-retention=1MiB", "--retention=1s"])
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    insert = "INSERT INTO d.t (payload) VALUES " + ",".join(["(REPEAT(UUID(), 25))"] * 5000)
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT AUTO_INCREMENT PRIMARY KEY, payload TEXT)", *[insert] * 30)
    readers = []
    for round_number in range(4):
        readers.append(wait_until(lambda: follower.query("SHOW DATABASES") and follower.connect(), "the follower"))
        query(readers[-1], "START TRANSACTION READ ONLY", *["SELECT SUM(LENGTH(payload)) FROM d.t"] * 2)
        peak_mib = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{follower.process.pid}/status").read_text())[1]) >> 10
        print(f"peak of {peak_mib} MiB after {follower.log_path.read_text().count('installed a snapshot')} snapshots", flush=True)
        if IS_CONTROL:
            query(readers[-1], "COMMIT")
        if round_number < 3:
            follower.pause()
            leader.query(*[insert] * 9)
            time.sleep(2)
            follower.resume()
    expect(peak_mib <= BUDGET_MIB * 1.25, f"the follower reached {peak_mib} MiB resident, with a budget of {BUDGET_MIB} MiB")


run_scenario(scenario)
