"""A standby follows a restored copy of the cluster that has taken over from its primary, and can then not follow the real one.

The standby is down during the switchover. When it returns, its address leads to a copy of the new primary that was restored for a test.

docs/guide/standby.md: "If the address leads to another cluster, such as a restored copy, the standby waits".
Control: the standby has followed the new primary before the address changes.
"""
import subprocess
import time

from harness import DIRECTORY, IS_CONTROL, PASSWORD, TRANSLOAD, Cluster, Link, expect, run_scenario


def check_scenario() -> None:
    former, primary, standby, restored = Cluster(1), Cluster(1), Cluster(1), Cluster(1, start=False)
    former.nodes[0].query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    link = Link(former.nodes[0].port)
    primary.follow(former.nodes[0])
    standby.run("migrate", "start", "--source", f"mysql://root:{PASSWORD}@127.0.0.1:{link.port}")
    standby.run("migrate", "wait")
    standby.nodes[0].kill()
    primary.run("standby", "switchover", "--primary", former.addresses, "--reverse-source", primary.nodes[0].url)
    if IS_CONTROL:
        link.target_port = primary.nodes[0].port
        standby.start()
        time.sleep(4)
        standby.nodes[0].kill()
    primary.run("backup", "--output", str(DIRECTORY / "backup"))
    copy = restored.nodes[0]
    flags = [f"--data-dir={copy.data_directory}", f"--listen={copy.address}"]
    subprocess.run([TRANSLOAD, "restore", *flags, "--input", DIRECTORY / "backup"], check=True, capture_output=True)
    copy.command = [TRANSLOAD, "node", *flags]
    restored.start()
    copy.query("INSERT INTO d.t VALUES (99)")
    link.target_port = copy.port
    standby.start()
    time.sleep(5)
    rows = standby.nodes[0].query("SELECT id FROM d.t")
    expect(rows == [], f"the standby has applied the rows {rows} of a restored copy")


run_scenario(check_scenario)
