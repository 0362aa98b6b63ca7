"""MySQL matches the column of a GRANT or REVOKE with the letter case of its first GRANT. The old source must apply the cluster's statements
in any case, so that a rollback succeeds and keeps no revoked privilege. Control: all have the same spelling.
"""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario

GRANTS = "SELECT GRANTEE, LOWER(COLUMN_NAME), PRIVILEGE_TYPE FROM information_schema.COLUMN_PRIVILEGES ORDER BY 1, 2, 3"


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, Email TEXT)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "CREATE ROLE clerk, reader",
                 "GRANT SELECT (id, Email) ON d.t TO app, clerk")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    lower, upper = ("Email", "Email") if IS_CONTROL else ("email", "`EMAIL`")
    cluster.nodes[0].query(f"REVOKE SELECT ({lower}) ON d.t FROM app", f"GRANT UPDATE ({lower}, id), INSERT ({upper}) ON d.t TO reader, clerk",
                           f"REVOKE IF EXISTS UPDATE ({upper}, id) ON d.t FROM clerk, reader", f"GRANT INSERT ({upper}) ON d.t TO app", f"REVOKE INSERT ({lower}) ON d.t FROM app")
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, result.stderr)
    expected = [("'app'@'%'", "id", "SELECT"), ("'clerk'@'%'", "email", "INSERT"), ("'clerk'@'%'", "email", "SELECT"), ("'clerk'@'%'", "id", "SELECT"), ("'reader'@'%'", "email", "INSERT")]
    expect(source.query(GRANTS) == expected, f"the source's grants: expected {expected}, actual {source.query(GRANTS)}")


run_scenario(check_scenario)
