"""A cluster returns from snapshots of its disks, after which it had stored one segment but no head. It must not continue the archive.

ARCH-1, ARCH-3. Control: the cluster returns with its current disks, and continues.
"""
import json
import os
import shutil
from datetime import datetime, timezone

from harness import DIRECTORY, IS_CONTROL, WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until

LOCATION = DIRECTORY / "archive"


def wait_for_archive(cluster: Cluster) -> bool:
    """Returns whether the archive has reached the time of the call, or False once the leader refuses to continue it."""
    start_time = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f")

    def read_outcome() -> str:
        status = json.loads(cluster.run("archive", "status", "--json", check=False).stdout or "{}")
        return "archived" if status.get("recovery_time", "") > start_time else "refused" if "earlier copies" in status.get("error", "") else ""

    return wait_until(read_outcome, "the archive") == "archived"


def check_scenario() -> None:
    cluster = Cluster(3)
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.run("archive", "enable", "--to", str(LOCATION), "--ship-interval=200ms")
    wait_for_archive(cluster)
    for member in cluster.nodes:
        member.kill()
    for member in cluster.nodes:
        shutil.copytree(member.data_directory, f"{member.data_directory}-snapshot")
    earlier_heads = {path: path.read_bytes() for path in LOCATION.glob("heads/[0-9]*")}
    cluster.start()
    node.query("INSERT INTO d.t VALUES (1)")
    wait_for_archive(cluster)
    for member in cluster.nodes:
        member.kill()
        shutil.rmtree(WITNESS_DIRECTORY / str(member.port))  # The machine reboots.
    if not IS_CONTROL:
        # This is the store of a leader that has stopped between its first segment and its first head.
        for path in LOCATION.glob("heads/[0-9]*"):
            path.unlink()
        for path, content in earlier_heads.items():
            path.write_bytes(content)
        for member in cluster.nodes:
            shutil.rmtree(member.data_directory)
            shutil.move(f"{member.data_directory}-snapshot", member.data_directory)
    os.rename(LOCATION, DIRECTORY / "unmounted")
    cluster.start()
    node.query("INSERT INTO d.t VALUES (2)", "INSERT INTO d.t VALUES (3)")
    os.rename(DIRECTORY / "unmounted", LOCATION)
    is_continued = wait_for_archive(cluster)
    expect(is_continued == IS_CONTROL, f"is_continued: expected {IS_CONTROL}, actual {is_continued}")


run_scenario(check_scenario)
