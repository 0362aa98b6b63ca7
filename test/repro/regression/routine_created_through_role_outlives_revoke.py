"""SEC-2: A routine created through an active role gives its creator no direct grant.

Control: the role is a default role.
"""

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario


def get_drop_error(server):
    server.query("CREATE DATABASE app", f"CREATE USER developer IDENTIFIED BY '{PASSWORD}'", "CREATE ROLE deployer",
                 "GRANT ALL ON app.* TO deployer", "GRANT deployer TO developer")
    if IS_CONTROL:
        server.query("SET DEFAULT ROLE deployer TO developer")
    server.query("SET ROLE deployer", "CREATE PROCEDURE app.get_answer() SELECT 42", user="developer")
    server.query("REVOKE deployer FROM developer")
    try:
        server.query("DROP PROCEDURE app.get_answer", user="developer")
    except pymysql.MySQLError as error:
        return error.args[0]
    return None


def scenario():
    expected, actual = get_drop_error(MySQL()), get_drop_error(Cluster(1).nodes[0])
    expect(actual == expected, f"DROP PROCEDURE after REVOKE: expected error {expected}, actual {actual}")


run_scenario(scenario)
