"""A cluster recovers by itself once all its machines are back, even with a minority of empty disks.

Trigger: of three nodes, one loses its disk, and the others reboot before it has rejoined.
Control: they only restart.
"""
import shutil

from harness import IS_CONTROL, WITNESS_DIRECTORY, Cluster, Violation, expect, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster()
    wiped = cluster.nodes[0]
    wiped.query("CREATE DATABASE d", "CREATE TABLE d.t AS SELECT 1 AS id")
    for node in cluster.nodes:
        node.kill()
        if not IS_CONTROL:
            shutil.rmtree(WITNESS_DIRECTORY / str(node.port))
    shutil.rmtree(wiped.data_directory)
    for node in cluster.nodes:
        node.start()
    try:
        rows = wait_until(lambda: wiped.query("SELECT * FROM d.t"), "a read", 30)
    except TimeoutError as error:
        raise Violation("all machines are back, and the cluster does not serve") from error
    expect(rows == [(1,)], f"expected row 1, got {rows}")


run_scenario(scenario)
