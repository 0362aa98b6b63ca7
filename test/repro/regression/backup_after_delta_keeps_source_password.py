"""SEC-9: after `migrate finish`, a backup from a node that installed a delta snapshot lacks the source's password."""
import re
import signal
import subprocess
import time
from pathlib import Path

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, Server, expect, run_scenario


SOURCE_PASSWORD = "Zq8xK2vWp4Lm7Tj9"


def save_backup(node: Server) -> Path:
    path = DIRECTORY / f"backup-{node.port}"
    subprocess.run([TRANSLOAD, "backup", "--cluster", node.address, "--output", path], check=True, capture_output=True)
    return path


def scenario() -> None:
    source, cluster = MySQL(), Cluster(flags=["--log-retention=1MiB", "--memory=512MiB"])
    source.query(f"CREATE USER migrator IDENTIFIED BY '{SOURCE_PASSWORD}'", "GRANT ALL ON *.* TO migrator", "CREATE DATABASE d",
                 "CREATE TABLE d.t (id INT PRIMARY KEY, content LONGBLOB)", "SET cte_max_recursion_depth = 40000",
                 "INSERT INTO d.t WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 40000) SELECT n, RANDOM_BYTES(1000) FROM r")
    cluster.run("migrate", "start", "--source", f"mysql://migrator:{SOURCE_PASSWORD}@{source.address}")
    cluster.run("migrate", "wait")
    leader, (follower, other) = cluster.get_leader(), cluster.get_followers()
    if not IS_CONTROL:
        follower.kill(signal.SIGTERM)
    cluster.run("migrate", "cutover")
    leader.query(*["UPDATE d.t SET content = REPEAT(RANDOM_BYTES(1000), 1000) WHERE id = 1"] * 120)
    for node in leader, other:
        save_backup(node)  # It flushes the state, so that the log can be compacted.
    time.sleep(8)
    cluster.start()
    cluster.run("migrate", "finish")
    names = [path.name for path in save_backup(follower).glob("data/*") if re.search(f"{SOURCE_PASSWORD}|sealed:".encode(), path.read_bytes())]
    expect(not names, f"the source's password is in {names}")


run_scenario(scenario)
