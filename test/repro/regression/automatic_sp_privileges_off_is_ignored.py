"""MIG-2, MIG-3, SEC-2: With automatic_sp_privileges=OFF on the source, a routine's grants survive DROP and CREATE on the cluster.

Control: no redeployment.
"""

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Violation, run_scenario

DEPLOYMENT = ["DROP PROCEDURE IF EXISTS app.get_answer", "CREATE PROCEDURE app.get_answer() SELECT 42"]


def scenario():
    source, cluster = MySQL(["automatic_sp_privileges=OFF"]), Cluster(1)
    source.query("CREATE DATABASE app", "CREATE TABLE app.t (id INT PRIMARY KEY)", *DEPLOYMENT,
                 f"CREATE USER caller IDENTIFIED BY '{PASSWORD}'", "GRANT EXECUTE ON PROCEDURE app.get_answer TO caller", *DEPLOYMENT)
    source.query("CALL app.get_answer()", user="caller")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    if not IS_CONTROL:
        cluster.nodes[0].query(*DEPLOYMENT, user="admin")
    try:
        cluster.nodes[0].query("CALL app.get_answer()", user="caller")
    except pymysql.MySQLError as error:
        raise Violation(f"CALL after the redeployment failed with {error.args}")


run_scenario(scenario)
