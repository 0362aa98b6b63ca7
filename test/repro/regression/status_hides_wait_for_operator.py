"""One of three nodes gets an empty disk while another reboots. The cluster now waits for `member proceed-without`, and `transload status`
must name that command, although it shows the third node's view.

OPS-6 (status names what it awaits), CORE-5. Control: the rebooted node keeps its witness.
"""
import shutil

from harness import IS_CONTROL, WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until


def check_scenario() -> None:
    cluster = Cluster(3)
    cluster.nodes[0].query("CREATE DATABASE d")
    for node in cluster.nodes:
        node.query("USE d")
    replaced, rebooted = cluster.get_followers()
    survivor, = (node for node in cluster.nodes if node not in (replaced, rebooted))
    for node in replaced, rebooted:
        node.kill()
    shutil.rmtree(replaced.data_directory)
    for node in [replaced] if IS_CONTROL else [replaced, rebooted]:
        shutil.rmtree(WITNESS_DIRECTORY / str(node.port))
    for node in replaced, rebooted:
        node.start()

    cluster.addresses = survivor.address

    def has_leader_or_hint() -> bool:
        output = cluster.run("status", check=False).stdout
        return output.startswith("Leader") if IS_CONTROL else "proceed-without" in output

    try:
        wait_until(has_leader_or_hint, "a status that names the command")
    except TimeoutError:
        expect(False, "all three nodes run, and the status is:\n" + cluster.run("status", check=False).stdout)


run_scenario(check_scenario)
