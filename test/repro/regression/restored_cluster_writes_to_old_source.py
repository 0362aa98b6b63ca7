"""The old source applies no write of a cluster that is restored at the address of the original."""
import os
import shutil
import subprocess
import time

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster, backup = MySQL(), Cluster(1), str(DIRECTORY / "backup")
    source.query("CREATE DATABASE d", "CREATE TABLE d.accounts (id INT PRIMARY KEY, balance INT)", "INSERT INTO d.accounts VALUES (1, 0)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.run("backup", "--output", backup)
    cluster.nodes[0].query("UPDATE d.accounts SET balance = balance + 1000")
    wait_until(lambda: source.query("SELECT balance FROM d.accounts") == [(1000,)], "the reverse stream")
    cluster.nodes[0].kill()
    shutil.rmtree(cluster.nodes[0].data_directory)

    restored = Cluster(1, start=False) if IS_CONTROL else cluster
    node = restored.nodes[0]
    subprocess.run([TRANSLOAD, "restore", *node.command[2:], "--input", backup], check=True, capture_output=True)
    # In a binary with failpoints, the source requests the binlog before the commit of the new identity, and the dump begins after it.
    os.environ["TRANSLOAD_FAILPOINT_DIRECTORY"] = str(DIRECTORY)
    failpoints = "before-identity", "before-binlog-dump"
    for name in failpoints:
        (DIRECTORY / name).write_text("wait")
    node.start()
    for name in failpoints:
        time.sleep(3)
        for suffix in "", ".waiting":
            (DIRECTORY / (name + suffix)).unlink(missing_ok=True)
    restored.start()
    node.query("UPDATE d.accounts SET balance = balance + 1")
    time.sleep(15)
    rows = source.query("SELECT balance FROM d.accounts")
    reverse_stream = restored.get_status()["migration"].get("reverse_stream")
    expect(rows == [(1000,)], f"the old source's balance changed from 1000 to {rows}, while the status has the reverse stream {reverse_stream}")


run_scenario(scenario)
