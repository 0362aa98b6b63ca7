"""The old source applies no write of a cluster that is restored at the address of the original."""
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
    restored.start()
    node.query("UPDATE d.accounts SET balance = balance + 1")
    time.sleep(15)
    rows = source.query("SELECT balance FROM d.accounts")
    reverse_stream = restored.get_status()["migration"].get("reverse_stream")
    expect(rows == [(1000,)], f"the old source's balance changed from 1000 to {rows}, while the status has the reverse stream {reverse_stream}")


run_scenario(scenario)
