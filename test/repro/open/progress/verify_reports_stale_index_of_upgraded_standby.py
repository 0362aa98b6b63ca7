"""A standby that is upgraded before its primary keeps the indexed virtual values of release 96ea947, and `verify` reports a difference.

Control: the standby is upgraded after the primary's rebuild, and verified after its own.
"""
# Depends on timing.

from fixtures import unpack_standby
from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until


def wait_until_rebuilt(cluster: Cluster) -> None:
    wait_until(lambda: "rebuilt the indexes" in cluster.nodes[0].log_path.read_text(), "the rebuild", 30)


def follow_primary(primary: Cluster, standby: Cluster, _: object) -> None:
    primary.nodes[0].query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, j JSON, v DATETIME AS (JSON_VALUE(j, '$.a' RETURNING DATETIME)), UNIQUE (v))",
                           """INSERT INTO d.t (id, j) VALUES (1, '{"a": "2020-01-01T10:00:00"}')""")
    standby.follow(primary.nodes[0])


def check_scenario() -> None:
    primary, standby = unpack_standby("standby-json-value", "96ea947", follow_primary)
    if not IS_CONTROL:
        standby.start()
    primary.start()
    wait_until_rebuilt(primary)
    if IS_CONTROL:
        standby.start()
        wait_until_rebuilt(standby)
    result = standby.run("migrate", "verify", check=False)
    expect(result.returncode == 0, result.stdout + result.stderr)


run_scenario(check_scenario)
