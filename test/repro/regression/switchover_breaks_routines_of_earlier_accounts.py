"""A routine that works on an upgraded primary gets error 1370 after a planned switchover to its standby.

In release 96ea947, CREATE ROUTINE stands for a definer's EXECUTE, and an account from before the upgrade keeps that exemption.
The copy of the accounts loses it.

STANDBY-2, UPG-1. Control: the definer has EXECUTE.
"""
import pymysql

from fixtures import open_cluster
from harness import IS_CONTROL, Cluster, Violation, run_scenario


def create_routine(primary: Cluster) -> None:
    node = primary.nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE USER deployer IDENTIFIED BY 'secret'",
               "GRANT CREATE ROUTINE, INSERT ON d.* TO deployer", "CREATE USER app IDENTIFIED BY 'secret'", "GRANT EXECUTE ON d.* TO app")
    node.query("CREATE DEFINER = deployer PROCEDURE d.add_row(number INT) INSERT INTO d.t VALUES (number)")
    if IS_CONTROL:
        node.query("GRANT EXECUTE ON d.* TO deployer")


def check_scenario() -> None:
    primary, standby = open_cluster("definer-without-execute", "96ea947", create_routine), Cluster(1)
    node = primary.nodes[0]
    node.query("CALL d.add_row(1)", user="app", password="secret")
    standby.follow(node)
    standby.run("standby", "switchover", "--primary", primary.addresses, "--reverse-source", standby.nodes[0].url)
    try:
        standby.nodes[0].query("CALL d.add_row(2)", user="app", password="secret")
    except pymysql.MySQLError as error:
        raise Violation(f"the call worked on the former primary, and fails on the new one: {error}") from None


run_scenario(check_scenario)
