"""The cluster must refuse the account statements that every MySQL rejects. A rollback must pass any other that the old source rejects,
and must be refused only while the accounts differ.
"""
import pymysql
from harness import PASSWORD, Cluster, MySQL, expect, run_scenario

REFUSED = ["REVOKE ALL PRIVILEGES ON performance_schema.* FROM app", "REVOKE IF EXISTS ALL ON information_schema.* FROM app",
           "RENAME USER app TO 'app'@'%'", f"CREATE USER 'app ' IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT ON `shop `.* TO app"]
CREATION = f"CREATE USER app IDENTIFIED BY '{PASSWORD}'"


def get_error_number(server, statement: str) -> int:
    try:
        server.query(statement)
    except pymysql.MySQLError as error:
        return error.args[0]
    return 0


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.users (id INT PRIMARY KEY, Email VARCHAR(40))", CREATION,
                 "GRANT SELECT (id, Email) ON shop.users TO app", "GRANT SELECT ON performance_schema.* TO app")
    expected = [get_error_number(source, statement) for statement in REFUSED]
    source.query("INSTALL COMPONENT 'file://component_validate_password'", "SET GLOBAL validate_password.policy = LOW")
    cluster.follow(source, "--exclude", "component:component_validate_password")
    cluster.run("migrate", "cutover")
    actual = [get_error_number(node, statement) for statement in REFUSED]
    expect(actual == expected, f"error numbers: expected {expected}, actual {actual}")

    # MySQL rejects the first for the password policy, and the second for the column's letter case.
    node.query("ALTER USER IF EXISTS missing ACCOUNT LOCK", "REVOKE SELECT (email) ON shop.users FROM app", "INSERT INTO shop.users VALUES (1, 'a')")
    result = cluster.run("migrate", "rollback", check=False)
    if result.returncode:
        expect("run DROP USER IF EXISTS" in result.stderr, f"expected the remedy for the account, actual {result.stderr!r}")
        node.query("DROP USER IF EXISTS app", CREATION, "GRANT SELECT (id) ON shop.users TO app")
        cluster.run("migrate", "rollback")
    grants = source.query("SHOW GRANTS FOR app")
    expect("email" not in str(grants).lower() and source.query("SELECT id FROM shop.users") == [(1,)], f"the source lacks a change; grants: {grants}")


run_scenario(check_scenario)
