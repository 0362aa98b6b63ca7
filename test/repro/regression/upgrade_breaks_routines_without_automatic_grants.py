"""UPG-1: A routine whose creator had only CREATE ROUTINE on 443ddc7 still runs after the upgrade."""

import pymysql

from fixtures import open_cluster
from harness import PASSWORD, Cluster, Violation, run_scenario


def create_routine(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    node.query("CREATE DATABASE app", f"CREATE USER deployer IDENTIFIED BY '{PASSWORD}', caller IDENTIFIED BY '{PASSWORD}'",
               "GRANT SELECT, CREATE ROUTINE ON app.* TO deployer", "GRANT EXECUTE ON app.* TO caller")
    node.query("CREATE PROCEDURE app.get_answer() SELECT 42", user="deployer")
    node.query("CALL app.get_answer()", user="caller")


def scenario() -> None:
    node = open_cluster("routine-grants", "443ddc7", create_routine, has_fixed_ports=True).nodes[0]
    try:
        node.query("CALL app.get_answer()", user="caller")
    except pymysql.MySQLError as error:
        raise Violation(f"CALL after the upgrade failed with {error.args}")


run_scenario(scenario)
