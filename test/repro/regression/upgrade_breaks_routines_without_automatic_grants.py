"""UPG-1: A routine whose creator had only CREATE ROUTINE on 443ddc7 still runs after the upgrade.

Control: the procedure is created after the upgrade.
"""

import os
import signal

import pymysql

from harness import IS_CONTROL, PASSWORD, TRANSLOAD, Cluster, Violation, run_scenario


def upgrade_node(cluster):
    cluster.nodes[0].kill(signal.SIGTERM)
    cluster.nodes[0].command[0] = TRANSLOAD
    cluster.start()


def scenario():
    cluster = Cluster(1, binary=os.environ["TRANSLOAD_443DDC7"])
    node = cluster.nodes[0]
    node.query("CREATE DATABASE app", f"CREATE USER deployer IDENTIFIED BY '{PASSWORD}', caller IDENTIFIED BY '{PASSWORD}'",
               "GRANT SELECT, CREATE ROUTINE ON app.* TO deployer", "GRANT EXECUTE ON app.* TO caller")
    if IS_CONTROL:
        upgrade_node(cluster)
    node.query("CREATE PROCEDURE app.get_answer() SELECT 42", user="deployer")
    node.query("CALL app.get_answer()", user="caller")
    upgrade_node(cluster)
    try:
        node.query("CALL app.get_answer()", user="caller")
    except pymysql.MySQLError as error:
        raise Violation(f"CALL after the upgrade failed with {error.args}")


run_scenario(scenario)
