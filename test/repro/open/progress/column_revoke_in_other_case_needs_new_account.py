"""MySQL matches the column of a REVOKE with the letter case of its GRANT. The old source thus keeps a privilege that the cluster has revoked,
and the rollback is refused until the account is created again. Control: both have the same spelling.
"""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, Email TEXT)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'",
                 "GRANT SELECT (id, Email) ON d.t TO app")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query(f"REVOKE SELECT ({'Email' if IS_CONTROL else 'email'}) ON d.t FROM app")
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, result.stderr)


run_scenario(check_scenario)
