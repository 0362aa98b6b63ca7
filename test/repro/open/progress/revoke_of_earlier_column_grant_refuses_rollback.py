"""A REVOKE spells a column in another letter case than a GRANT that release 96ea947 has stored. The old source keeps the privilege, and the rollback is refused.

Control: both have the same spelling.
"""
# Depends on timing.
import os
import signal

from harness import IS_CONTROL, PASSWORD, TRANSLOAD, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1, binary=os.environ["TRANSLOAD_96EA947"])
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, Email TEXT)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node.query("GRANT SELECT (id, Email) ON d.t TO app")
    node.kill(signal.SIGTERM)
    cluster.binary = node.command[0] = TRANSLOAD
    cluster.start()
    node.query(f"REVOKE SELECT ({'Email' if IS_CONTROL else 'email'}) ON d.t FROM app")
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, result.stderr)


run_scenario(check_scenario)
