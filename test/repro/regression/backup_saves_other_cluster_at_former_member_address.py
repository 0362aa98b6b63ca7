"""`backup` saves another cluster's data, and exits with 0, if that cluster runs at the SQL address of a removed member.

A member is removed as operations.md describes, which does not ask to change `cluster` in the configuration file. Its machine is the spare
one for the restore drill of backup.md, so the drill node has the same SQL address and the same passwords. The scheduled backup, with the
unchanged address list, copies the drill node although both remaining members answer. It lacks every later write.

BACKUP-1 (a backup has every earlier acknowledged write), OPS-6 (any live address suffices). A failing backup also keeps the promise.
Control: the drill node listens on another port.
"""
import shutil
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, Server, expect, queue_ports, run_scenario, wait_until


def start_restored_node(name: str, location: str) -> Server:
    node = Server(name, "root")
    subprocess.run([TRANSLOAD, "restore", f"--data-dir={node.data_directory}", f"--input={location}"], check=True, capture_output=True)
    node.command = [TRANSLOAD, "node", f"--data-dir={node.data_directory}", f"--listen={node.address}", "--memory=1GiB"]
    node.start()
    wait_until(lambda: node.query("SHOW DATABASES"), f"node {node.address}")
    return node


def check_scenario() -> None:
    cluster = Cluster(3)
    removed, remaining = cluster.nodes[0], cluster.nodes[1]
    first_location, second_location = str(DIRECTORY / "first"), str(DIRECTORY / "second")
    remaining.query("CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)", "INSERT INTO shop.orders VALUES (1)")
    cluster.run("backup", "--output", first_location)
    cluster.run("member", "remove", removed.address)
    wait_until(lambda: not removed.is_running(), "the exit of the removed node")
    shutil.rmtree(removed.data_directory)
    if not IS_CONTROL:
        queue_ports(removed.port)
    start_restored_node("drill", first_location)

    remaining.query("INSERT INTO shop.orders VALUES (2)")
    if cluster.run("backup", "--output", second_location, check=IS_CONTROL).returncode:
        return
    rows = start_restored_node("restored", second_location).query("SELECT id FROM shop.orders ORDER BY id")
    expect(rows == [(1,), (2,)], f"backup exited with 0 after rows 1 and 2 were acknowledged, and its restore has {rows!r}")


run_scenario(check_scenario)
