"""A standby applies the writes of a restored copy that answers at its primary's address, and can then never follow the primary again.

STANDBY-1.
Control: the address keeps leading to the primary.
"""
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, Link, expect, run_scenario, wait_until


def check_scenario() -> None:
    primary, standby, copy = Cluster(1), Cluster(1), Cluster(1, start=False)
    node, link = primary.nodes[0], Link(primary.nodes[0].port)
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    url = node.url.replace(str(node.port), str(link.port))
    standby.run("migrate", "start", "--source", url)
    standby.run("migrate", "wait")
    primary.run("backup", "--output", str(DIRECTORY / "backup"))
    subprocess.run([TRANSLOAD, "restore", *copy.nodes[0].command[2:], "--input", DIRECTORY / "backup"], check=True, capture_output=True)
    copy.start()
    copy.nodes[0].query("INSERT INTO d.t VALUES (1)")

    def read_rows() -> list[tuple]:
        return standby.nodes[0].query("TABLE d.t")

    def redirect_to_copy() -> None:
        link.target_port = copy.nodes[0].port
        node.kill()
        wait_until(lambda: read_rows() or "instead of the cluster" in standby.run("migrate", "status").stdout, "the connection to the copy")

    if not IS_CONTROL:
        redirect_to_copy()
        expect(not read_rows(), "the standby has applied a write of the copy")
        link.target_port = node.port
        primary.start()
    node.query("INSERT INTO d.t VALUES (2)")
    expect(wait_until(read_rows, "the primary's write") == [(2,)], "the standby differs from the primary")

    # An operator accepts a replacement of the primary.
    copy.nodes[0].kill()
    replacement = Cluster(1, start=False)
    primary.run("backup", "--output", str(DIRECTORY / "later"))
    subprocess.run([TRANSLOAD, "restore", *replacement.nodes[0].command[2:], "--input", DIRECTORY / "later"], check=True, capture_output=True)
    replacement.start()
    link.target_port = replacement.nodes[0].port
    node.kill()
    replacement.nodes[0].query("INSERT INTO d.t VALUES (3)")
    standby.run("migrate", "resume", "--source", url)
    wait_until(lambda: read_rows() == [(2,), (3,)], "the replacement's write")


run_scenario(check_scenario)
