"""Rows that release 96ea947 has accepted must stay readable after an upgrade, and changeable outside strict mode.

Control: the text has no time zone offset.
"""
import pymysql
from fixtures import open_cluster
from harness import IS_CONTROL, Cluster, expect, run_scenario


def create_table(cluster: Cluster) -> None:
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT, j JSON, at DATETIME AS (JSON_VALUE(j, '$' RETURNING DATETIME)))",
               f"INSERT INTO d.t (id, j) VALUES (1, JSON_QUOTE('2020-01-01 10:00:00{'' if IS_CONTROL else '+02:00'}'))", "SELECT * FROM d.t")


def check_scenario() -> None:
    node = open_cluster("json-value-offset", "96ea947", create_table).nodes[0]
    errors = []
    for statement in "SELECT * FROM d.t", "UPDATE d.t SET n = 1", "DELETE FROM d.t":
        try:
            node.query(*([] if statement.startswith("SELECT") else ["SET sql_mode = ''"]), statement)
        except pymysql.MySQLError as error:
            errors.append((statement, error.args[0]))
    expect(not errors, f"errors after the upgrade: {errors}")


run_scenario(check_scenario)
