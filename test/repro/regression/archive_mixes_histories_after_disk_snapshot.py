"""A cluster that returns from snapshots of its disks reuses GTID numbers, so it must not continue its archive.

The archive keeps the lost writes, even if clients commit past its last number before the store is reachable again. A new location works.

ARCH-1, ARCH-3.
Control: the cluster returns with its current disks, and continues.
"""
import json
import os
import shutil
import subprocess
from datetime import datetime, timezone

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, WITNESS_DIRECTORY, Cluster, Server, expect, run_scenario, wait_until

LOCATION = str(DIRECTORY / "archive")


def wait_for_archive(cluster: Cluster) -> bool:
    """Returns whether the archive has reached the time of the call, or False once the leader refuses to continue it."""
    start_time = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f")

    def read_outcome() -> str:
        status = json.loads(cluster.run("archive", "status", "--json", check=False).stdout or "{}")
        return "archived" if status.get("recovery_time", "") > start_time else "refused" if "earlier copies" in status.get("error", "") else ""

    return wait_until(read_outcome, "the archive") == "archived"


def stop_cluster(cluster: Cluster) -> None:
    for node in cluster.nodes:
        node.kill()


def read_ids(node: Server) -> list[int]:
    return [row[0] for row in wait_until(lambda: node.query("SELECT id FROM d.t ORDER BY id"), "the rows")]


def restore_ids(location: str) -> list[int]:
    restored = Server("restored", "root")
    flags = [f"--data-dir={restored.data_directory}", f"--listen={restored.address}"]
    subprocess.run([TRANSLOAD, "restore", *flags, "--input", location], check=True, capture_output=True)
    restored.command = [TRANSLOAD, "node", *flags]
    restored.start()
    return read_ids(restored)


def check_scenario() -> None:
    cluster = Cluster(3)
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.run("archive", "enable", "--to", LOCATION, "--ship-interval=200ms")
    wait_for_archive(cluster)
    stop_cluster(cluster)
    for member in cluster.nodes:
        shutil.copytree(member.data_directory, f"{member.data_directory}-snapshot")
    cluster.start()
    node.query(*(f"INSERT INTO d.t VALUES ({number})" for number in range(8)))
    expect(wait_for_archive(cluster), "a restart has stopped the archive")
    stop_cluster(cluster)
    for member in cluster.nodes:
        shutil.rmtree(WITNESS_DIRECTORY / str(member.port))  # The machine reboots.
        if not IS_CONTROL:
            shutil.rmtree(member.data_directory)
            shutil.move(f"{member.data_directory}-snapshot", member.data_directory)
    os.rename(LOCATION, f"{LOCATION}-unmounted")
    cluster.start()
    node.query(*(f"INSERT INTO d.t VALUES ({number})" for number in range(100, 200)))
    os.rename(f"{LOCATION}-unmounted", LOCATION)
    is_continued = wait_for_archive(cluster)
    expect(is_continued == IS_CONTROL, f"is_continued: expected {IS_CONTROL}, actual {is_continued}")
    expected, actual = read_ids(node) if IS_CONTROL else list(range(8)), restore_ids(LOCATION)
    expect(actual == expected, f"the first location: expected {expected}, actual {actual}")
    cluster.run("archive", "enable", "--to", f"{LOCATION}-new", "--ship-interval=200ms")
    expect(wait_for_archive(cluster) and restore_ids(f"{LOCATION}-new") == read_ids(node), "the new location lacks the cluster's rows")


run_scenario(check_scenario)
