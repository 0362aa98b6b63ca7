"""CORE-5: a cluster recovers by itself if a majority has not rebooted, or once all its machines are back.

Trigger: of three nodes, one loses its disk, and another reboots before the first has rejoined.
Control: the second node only restarts.
Actual: no leader is elected until the rebooted node is started with --trust-disk.
Cause: see journal/bug-reboot-beside-empty-disk-needs-operator.md.
"""
import shutil

from harness import IS_CONTROL, WITNESS_DIRECTORY, Cluster, Violation, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster()
    intact, wiped, rebooted = cluster.nodes
    intact.query("CREATE DATABASE d")
    wiped.kill()
    rebooted.kill()
    shutil.rmtree(wiped.data_directory)
    if not IS_CONTROL:
        shutil.rmtree(WITNESS_DIRECTORY / str(rebooted.port))
    wiped.start()
    rebooted.start()
    try:
        wait_until(lambda: rebooted.query("SHOW DATABASES"), "a leader", 10)
    except TimeoutError as error:
        raise Violation("all machines are back, and the cluster has no leader") from error


run_scenario(scenario)
