"""Objects that root creates on an upgraded primary get another definer on its standby of 96ea947, which then cannot be switched to.

The changelog says "Upgrade the primary first". After the standby's upgrade, `standby switchover` is still refused, and after
`migrate verify` applications get error 1290 for the view and the function. The printed `migrate recopy` cannot repair a routine.

Control: the objects are created after both clusters are upgraded.
"""
import os
import signal

from harness import IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario


def upgrade_cluster(cluster: Cluster) -> None:
    cluster.nodes[0].kill(signal.SIGTERM)
    cluster.binary = cluster.nodes[0].command[0] = TRANSLOAD
    cluster.start()


def check_scenario() -> None:
    primary, standby = (Cluster(1, binary=os.environ["TRANSLOAD_96EA947"]) for _ in range(2))
    primary.nodes[0].query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    standby.follow(primary.nodes[0])
    upgrade_cluster(primary)
    if IS_CONTROL:
        upgrade_cluster(standby)
    primary.nodes[0].query("CREATE VIEW d.v AS SELECT id FROM d.t", "CREATE FUNCTION d.f() RETURNS INT DETERMINISTIC RETURN 1")
    standby.run("migrate", "wait")
    if not IS_CONTROL:
        upgrade_cluster(standby)
    if standby.run("migrate", "verify", check=False).returncode:
        standby.run("migrate", "recopy", "--tables", "d.v")  # This is the printed remedy.
        standby.run("migrate", "wait", check=False)
    result = standby.run("standby", "switchover", "--primary", primary.addresses, "--reverse-source", standby.nodes[0].url, check=False)
    expect(result.returncode == 0, f"the switchover failed: {result.stderr}")


run_scenario(check_scenario)
