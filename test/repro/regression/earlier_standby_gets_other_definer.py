"""Objects that root creates on an upgraded primary get another definer on its standby of 96ea947, which then cannot be switched to.

The changelog says "Upgrade the primary first". After the standby's upgrade, `standby switchover` is still refused, and after
`migrate verify` applications get error 1290 for the view and the function. The printed `migrate recopy` cannot repair a routine.

Control: the objects are created after both clusters are upgraded.
"""
from fixtures import unpack_standby, upgrade_cluster
from harness import IS_CONTROL, Cluster, expect, run_scenario


def create_objects(primary: Cluster, standby: Cluster, _: object) -> None:
    primary.nodes[0].query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    standby.follow(primary.nodes[0])
    upgrade_cluster(primary)
    if IS_CONTROL:
        upgrade_cluster(standby)
    primary.nodes[0].query("CREATE VIEW d.v AS SELECT id FROM d.t", "CREATE FUNCTION d.f() RETURNS INT DETERMINISTIC RETURN 1")
    standby.run("migrate", "wait")


def check_scenario() -> None:
    primary, standby = unpack_standby("standby-definer", "96ea947", create_objects)
    primary.start()
    standby.start()
    if standby.run("migrate", "verify", check=False).returncode:
        standby.run("migrate", "recopy", "--tables", "d.v")  # This is the printed remedy.
        standby.run("migrate", "wait", check=False)
    result = standby.run("standby", "switchover", "--primary", primary.addresses, "--reverse-source", standby.nodes[0].url, check=False)
    expect(result.returncode == 0, f"the switchover failed: {result.stderr}")


run_scenario(check_scenario)
