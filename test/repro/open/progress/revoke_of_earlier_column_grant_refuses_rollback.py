"""A REVOKE spells a column in another letter case than a GRANT that release 96ea947 has stored. The old source keeps the privilege, and the rollback is refused.

Control: both have the same spelling.
"""
# Depends on timing.

from fixtures import open_migration
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until


def grant_columns(cluster: Cluster, source: MySQL) -> None:
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, Email TEXT)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query("GRANT SELECT (id, Email) ON d.t TO app")
    wait_until(lambda: "Email" in str(source.query("SHOW GRANTS FOR app")), "the reverse stream")


def check_scenario() -> None:
    cluster, _ = open_migration("column-grant", "96ea947", grant_columns)
    node = cluster.nodes[0]
    node.query(f"REVOKE SELECT ({'Email' if IS_CONTROL else 'email'}) ON d.t FROM app")
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, result.stderr)


run_scenario(check_scenario)
