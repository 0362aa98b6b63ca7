"""REPLACE INTO a view deletes a conflicting row that the view's WHERE clause hides. MySQL refuses that with error 3059.

An account has privileges only on the view of its tenant, which has a CHECK OPTION. Its REPLACE deletes the row of another tenant.

SQL-1, SEC-2.
Control: the conflicting row is in the view.
"""
import pymysql
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Server, expect, run_scenario


def run_replace(server: Server) -> dict[str, object]:
    server.query("CREATE DATABASE d", "USE d", "CREATE TABLE shipments (id INT PRIMARY KEY, tenant INT, note VARCHAR(20))",
                 "INSERT INTO shipments VALUES (1, 1, 'of tenant 1'), (2, 2, 'of tenant 2')",
                 "CREATE VIEW own_shipments AS SELECT * FROM shipments WHERE tenant = 1 WITH CHECK OPTION",
                 f"CREATE USER tenant1 IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT, INSERT, DELETE ON d.own_shipments TO tenant1")
    error_number = None
    try:
        server.query(f"REPLACE INTO d.own_shipments VALUES ({1 if IS_CONTROL else 2}, 1, 'replaced')", user="tenant1")
    except pymysql.MySQLError as error:
        error_number = error.args[0]
    return {"has_failed": error_number is not None, "rows": server.query("SELECT * FROM d.shipments ORDER BY id")}


def check_scenario() -> None:
    expected_outcome, actual_outcome = run_replace(MySQL()), run_replace(Cluster(1).get_leader())
    expect(actual_outcome == expected_outcome, f"MySQL gives {expected_outcome}, and the cluster {actual_outcome}")


run_scenario(check_scenario)
