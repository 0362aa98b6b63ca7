"""P1, P7: a backup that is restored on a member's machine does not replace the running majority.

Trigger: the restored node is cut off at its first start.
Control: it is not cut off, and refuses to start.
Actual: it serves the backup's state, and the other members exit when the partition ends.
Cause: its inputs equal those of a restore after the loss of the cluster; see journal/bug-restore-on-one-member-stops-healthy-majority.md.
"""
import contextlib
import shutil
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario, wait_until


def scenario() -> None:
    cluster, backup = Cluster(3, with_links=True), str(DIRECTORY / "backup")
    leader, member = cluster.get_leader(), cluster.get_followers()[0]
    majority = [node for node in cluster.nodes if node is not member]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.run("backup", "--output", backup)
    leader.query("INSERT INTO d.t VALUES (1)")
    member.kill()
    shutil.rmtree(member.data_directory)
    subprocess.run([TRANSLOAD, "restore", *member.command[2:], "--input", backup], timeout=60, check=True)
    if not IS_CONTROL:
        cluster.isolate(member)
    member.start()
    wait_until(lambda: not member.is_running() or member.query("SELECT COUNT(*) FROM d.t"), "the restored node")
    cluster.heal()
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not all(node.is_running() for node in majority), "the exit of a member", 10)
    expect(all(node.is_running() for node in majority), "members with an acknowledged row exited, and the restored node lacks it")


run_scenario(scenario)
