"""SEC-2, SQL-1: a statement needs the privileges that it needs in MySQL.

Trigger: ANALYZE TABLE by an account without INSERT, and the rename of a temporary table by one that has
only CREATE TEMPORARY TABLES. Control: the account has all privileges on the database.
Expected: MySQL's outcome. Actual: MySQL gives 1142 where the cluster succeeds. No data is exposed.
Cause (documented): a declined finding in journal/review-sql.md.
"""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Server, expect, run_scenario

CASES = [["ANALYZE TABLE d.t"], ["CREATE TEMPORARY TABLE d.a (id INT)", "ALTER TABLE d.a RENAME TO d.b"]]


def run_cases(server: Server) -> list[int]:
    """Returns the error number of each case, or 0."""
    server.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER reader IDENTIFIED BY '{PASSWORD}'",
                 f"GRANT {'ALL' if IS_CONTROL else 'SELECT, CREATE TEMPORARY TABLES'} ON d.* TO reader")
    numbers = []
    for statements in CASES:
        try:
            server.query(*statements, user="reader")
            numbers.append(0)
        except pymysql.MySQLError as error:
            numbers.append(error.args[0])
    return numbers


def scenario() -> None:
    differences = [f"{statements[-1]}: {expected} in MySQL, {actual} here"
                   for statements, expected, actual in zip(CASES, run_cases(MySQL()), run_cases(Cluster(1).nodes[0])) if expected != actual]
    expect(not differences, "; ".join(differences))


run_scenario(scenario)
