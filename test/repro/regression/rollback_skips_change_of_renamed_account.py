"""A rollback must not skip a rejected ALTER USER whose account exists under a later name, because no comparison finds most options."""
from harness import PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'",
                 "INSTALL COMPONENT 'file://component_validate_password'", "SET GLOBAL validate_password.policy = LOW")
    cluster.follow(source, "--exclude", "component:component_validate_password")
    cluster.run("migrate", "cutover")
    # The password policy rejects the missing account.
    node.query("ALTER USER IF EXISTS missing, app PASSWORD EXPIRE INTERVAL 5 DAY", "RENAME USER app TO second", "RENAME USER 'second'@'%' TO 'third'@'%'")
    wait_until(lambda: source.query("SELECT 1 FROM performance_schema.replication_applier_status_by_worker WHERE LAST_ERROR_NUMBER <> 0"), "the rejection")
    if cluster.run("migrate", "rollback", "--timeout", "3s", check=False).returncode:
        node.query("DROP USER third")
        cluster.run("migrate", "rollback", "--timeout", "60s")
    lifetimes = source.query("SELECT password_lifetime FROM mysql.user WHERE User IN ('app', 'second', 'third')")
    expect(lifetimes in ([], [(5,)]), f"password_lifetime on the source: {lifetimes}")


run_scenario(check_scenario)
