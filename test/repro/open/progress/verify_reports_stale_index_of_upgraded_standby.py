"""A standby that is upgraded before its primary keeps the indexed virtual values of release 96ea947, and `verify` reports a difference.

Control: the standby is upgraded after the primary's rebuild, and verified after its own.
"""
# Depends on timing.
import os
import signal

from harness import IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario, wait_until


def upgrade_cluster(cluster: Cluster) -> None:
    cluster.nodes[0].kill(signal.SIGTERM)
    cluster.binary = cluster.nodes[0].command[0] = TRANSLOAD
    cluster.start()


def wait_until_rebuilt(cluster: Cluster) -> None:
    wait_until(lambda: "rebuilt the indexes" in cluster.nodes[0].log_path.read_text(), "the rebuild", 30)


def check_scenario() -> None:
    primary, standby = (Cluster(1, binary=os.environ["TRANSLOAD_96EA947"]) for _ in range(2))
    primary.nodes[0].query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, j JSON, v DATETIME AS (JSON_VALUE(j, '$.a' RETURNING DATETIME)), UNIQUE (v))",
                           """INSERT INTO d.t (id, j) VALUES (1, '{"a": "2020-01-01T10:00:00"}')""")
    standby.follow(primary.nodes[0])
    if not IS_CONTROL:
        upgrade_cluster(standby)
        standby.run("migrate", "wait")
    upgrade_cluster(primary)
    wait_until_rebuilt(primary)
    if IS_CONTROL:
        upgrade_cluster(standby)
        wait_until_rebuilt(standby)
    result = standby.run("migrate", "verify", check=False)
    expect(result.returncode == 0, result.stdout + result.stderr)


run_scenario(check_scenario)
