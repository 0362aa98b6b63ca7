"""A command whose --cluster names only a healthy member acts on another cluster, which runs at the SQL address of a member that is down.

The command learns the members' SQL addresses from the named node, asks them all, and takes the first node that calls itself a leader.
Here a restore drill runs on the machine of a stopped member. The script repeats `status` with a follower's address, 40 times.

OPS-6. Every command that calls the leader selects it in the same way, including `migrate cutover`, `abort --discard` and `archive disable`.
Control: the drill node listens on another port.
"""
import json
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, Server, expect, queue_ports, run_scenario, wait_until

COMMAND_COUNT = 40


def check_scenario() -> None:
    cluster, location = Cluster(3), str(DIRECTORY / "backup")
    leader, (stopped, follower) = cluster.get_leader(), cluster.get_followers()
    leader.query("CREATE DATABASE shop")
    cluster.run("backup", "--output", location)
    stopped.kill()
    if not IS_CONTROL:
        queue_ports(stopped.port)
    drill = Server("drill", "root")
    subprocess.run([TRANSLOAD, "restore", f"--data-dir={drill.data_directory}", f"--input={location}"], check=True, capture_output=True)
    drill.command = [TRANSLOAD, "node", f"--data-dir={drill.data_directory}", f"--listen={drill.address}", "--memory=1GiB"]
    drill.start()
    wait_until(lambda: drill.query("SHOW DATABASES"), "the drill node")

    cluster.addresses = follower.address
    reported_leaders = [json.loads(cluster.run("status", "--json").stdout)["leader"] for _ in range(COMMAND_COUNT)]
    wrong_count = reported_leaders.count(drill.address)
    expect(wrong_count == 0, f"{wrong_count} of {COMMAND_COUNT} commands with --cluster {follower.address} described the drill node instead of that cluster")


run_scenario(check_scenario)
