"""Two voters are removed. Later one disk is empty and one node reboots, and the first removed node is started again. The printed `member proceed-without` works.

--control leaves the removed node stopped.
"""
import re
import shutil
import time

from harness import IS_CONTROL, WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until


def run_restarts():
    cluster = Cluster(5)
    first_removed_node, second_removed_node, empty_node, rebooted_node, intact_node = cluster.nodes
    intact_node.query("CREATE DATABASE shop")
    for index, node in enumerate([first_removed_node, second_removed_node]):
        if node is cluster.get_leader():
            cluster.run("member", "transfer-leader")
        wait_until(lambda: cluster.run("member", "remove", f"127.0.0.1:{cluster.peer_ports[index]}", check=False).returncode == 0, "the removal")
        wait_until(lambda: not node.is_running(), "the exit of the removed node")
        node.start()  # As a service manager would. The directory then records the removal in any case.
        wait_until(lambda: not node.is_running(), "the second exit of the removed node")
    wait_until(lambda: rebooted_node.query("SHOW DATABASES"), "a read")
    empty_node.kill()
    rebooted_node.kill()
    shutil.rmtree(empty_node.data_directory)
    shutil.rmtree(WITNESS_DIRECTORY / str(rebooted_node.port))
    time.sleep(2)
    for node in [empty_node, rebooted_node] + [first_removed_node] * (not IS_CONTROL):
        node.start()
    time.sleep(2)
    addresses = wait_until(lambda: re.findall(r"only this node and voters.*?proceed-without ([^`]+)`", rebooted_node.log_path.read_text()), "the hint", 20)[-1].split()
    print(cluster.run("status", check=False).stdout.splitlines()[0], "Removed node is running:", first_removed_node.is_running())
    command = ["member", "proceed-without", *addresses, "--accept-risk"]
    result = cluster.run(*command, check=False, timeout=30)
    if result.returncode:
        cluster.addresses = rebooted_node.address
        print("exit code with only the waiting node in --cluster:", cluster.run(*command, check=False, timeout=30).returncode)
    expect(result.returncode == 0, f"{' '.join(command)}: {result.stderr}")


run_scenario(run_restarts)
