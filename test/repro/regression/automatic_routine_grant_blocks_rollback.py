"""CUT-8: creating a routine through a wider account's grants, and revoking its grant, does not stop the reverse stream.

Control: no REVOKE.
"""

import contextlib

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario


def scenario():
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE app", "CREATE TABLE app.t (id INT PRIMARY KEY)",
                 f"CREATE USER deployer IDENTIFIED BY '{PASSWORD}', deployer@'127.0.0.1' IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON app.* TO deployer")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    with contextlib.suppress(pymysql.MySQLError):
        cluster.nodes[0].query("CREATE PROCEDURE app.get_answer() SELECT 42", user="deployer")
        if not IS_CONTROL:
            cluster.nodes[0].query("REVOKE EXECUTE ON PROCEDURE app.get_answer FROM deployer@'127.0.0.1'")
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, f"rollback failed: {result.stderr}")


run_scenario(scenario)
