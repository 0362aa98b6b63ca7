"""Of three rebooted nodes with one empty disk, the other two wait for --trust-disk, and then have every write."""
import shutil

from harness import WITNESS_DIRECTORY, Cluster, expect, run_scenario, wait_until


def scenario() -> None:
    cluster = Cluster()
    wiped, *others = cluster.nodes
    wiped.query("CREATE DATABASE d", "CREATE TABLE d.t AS SELECT 1 AS id")
    for node in cluster.nodes:
        node.kill()
        shutil.rmtree(WITNESS_DIRECTORY / str(node.port))
    shutil.rmtree(wiped.data_directory)
    for node in cluster.nodes:
        node.start()
    wait_until(lambda: all("2 other voters to answer (1 did)" in node.log_path.read_text() for node in others), "the reason for the wait")
    for node in others:
        node.kill()
        node.start("--trust-disk")
    cluster.start()
    expect(wiped.query("SELECT * FROM d.t") == [(1,)], "an acknowledged row is missing")


run_scenario(scenario)
