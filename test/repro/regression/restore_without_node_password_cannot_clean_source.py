"""A restore without the node's password lacks the source's. `migrate resume --source` supplies it, so that `finish` removes the reverse channel.

Control: the restore has the node's password.
"""
import os
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario

CHANNEL_QUERY = "SELECT CHANNEL_NAME FROM performance_schema.replication_connection_configuration"


def check_scenario() -> None:
    source, cluster, location = MySQL(), Cluster(1), str(DIRECTORY / "backup")
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.run("backup", "--output", location)
    cluster.nodes[0].kill()
    expect(bool(source.query(CHANNEL_QUERY)), "the cutover has left no channel")

    restored = Cluster(1, start=False)
    environment = os.environ if IS_CONTROL else {**os.environ, "TRANSLOAD_PASSWORD": "another-password"}
    output = subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", location], env=environment, check=True, capture_output=True, text=True)
    expect(("migrate resume --source" in output.stdout + output.stderr) != IS_CONTROL, f"unexpected output of the restore: {output}")
    restored.start()
    if not IS_CONTROL:
        result = restored.run("migrate", "resume", "--source", source.url, check=False)
        expect(result.returncode == 0, f"`migrate resume` failed: {result.stderr}")
    result = restored.run("migrate", "finish", check=False)
    expect(not source.query(CHANNEL_QUERY), f"the source keeps its channel: {result.stdout} {result.stderr}")


run_scenario(check_scenario)
