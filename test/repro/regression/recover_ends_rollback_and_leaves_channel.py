"""After a recovery, `migrate finish` removes the old source's channel."""
import subprocess

from harness import IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    survivor = cluster.get_leader()
    survivor.query("INSERT INTO d.t VALUES (1)")
    wait_until(lambda: source.query("SELECT * FROM d.t"), "the reverse stream")
    for node in cluster.nodes:
        node.kill()
    if IS_CONTROL:
        cluster.start()
    else:
        flags = [flag for flag in survivor.command[2:] if not flag.startswith("--peers=")]
        subprocess.run([TRANSLOAD, "recover", "--accept-data-loss", *flags], check=True, capture_output=True)
        survivor.start()
        wait_until(lambda: survivor.query("SELECT * FROM d.t"), "the recovered node")
        print("rollback:", cluster.run("migrate", "rollback", "--timeout", "5s", check=False).stderr.strip())
    cluster.run("migrate", "finish")
    channels = source.query("SELECT CHANNEL_NAME, SERVICE_STATE FROM performance_schema.replication_applier_status")
    expect(not channels, f"`migrate finish` succeeded, and the old source has the channels {channels}")


run_scenario(scenario)
