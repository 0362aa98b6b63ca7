"""A copy restored with --read-only refuses a switchover, naming a cluster that has never fenced it.

The original was switched to a standby and back long before the backup, and the record of that fence's owner stayed.

STANDBY-2, BACKUP-8. Control: no earlier switchovers.
"""
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario


def run_switchover(standby: Cluster, primary: Cluster, check: bool = True) -> subprocess.CompletedProcess:
    return standby.run("standby", "switchover", "--primary", primary.addresses, "--reverse-source", standby.nodes[0].url, check=check)


def check_scenario() -> None:
    east, west, restored, target = Cluster(1), Cluster(1), Cluster(1, start=False), Cluster(1)
    east.nodes[0].query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    if not IS_CONTROL:
        west.follow(east.nodes[0])
        run_switchover(west, east)
        run_switchover(east, west)
    east.nodes[0].query("INSERT INTO d.t VALUES (1)")
    east.run("backup", "--output", str(DIRECTORY / "backup"))
    node = restored.nodes[0]
    flags = [f"--data-dir={node.data_directory}", f"--listen={node.address}"]
    subprocess.run([TRANSLOAD, "restore", *flags, "--input", DIRECTORY / "backup", "--read-only"], check=True, capture_output=True)
    node.command = [TRANSLOAD, "node", *flags]
    restored.start()
    target.follow(node)
    result = run_switchover(target, restored, check=False)
    expect(result.returncode == 0, result.stderr)


run_scenario(check_scenario)
