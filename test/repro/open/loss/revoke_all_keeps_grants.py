"""SEC-1, SEC-2, SQL-1: a revocation takes away what it takes away in MySQL.

Trigger: REVOKE ALL PRIVILEGES ON *.* from an account with database or table grants or the grant option.
Control: REVOKE ALL PRIVILEGES, GRANT OPTION.
Expected: as in MySQL 8.4, only USAGE is left.
Actual: it answers OK, but the account still reads, writes and grants. If a source runs it while the cluster follows,
the account keeps reading on the cluster until the cutover.
Cause (proven by reading): internal/sql/accounts/revoke_statements.go:80-94 changes only the grant whose object is
*.*, without its grant option.
"""
import pymysql
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Server, expect, run_scenario

LOGIN = f"IDENTIFIED WITH mysql_native_password BY '{PASSWORD}'"
TABLE = "CREATE DATABASE hr; CREATE TABLE hr.pay (id INT PRIMARY KEY, amount INT); INSERT INTO hr.pay VALUES (1, 90000)"
EVERYTHING = "ALL PRIVILEGES, GRANT OPTION"
CASES = [[
    ("admin", f"{TABLE}; CREATE USER former {LOGIN}, friend {LOGIN}; GRANT ALL ON hr.* TO former WITH GRANT OPTION"),
    ("admin", f"REVOKE {EVERYTHING if IS_CONTROL else 'ALL PRIVILEGES ON *.*'} FROM former"),
    ("former", "SELECT * FROM hr.pay"),
    ("former", "DELETE FROM hr.pay"),
    ("former", "GRANT SELECT ON hr.* TO friend"),
]]


def run_steps(server: Server, steps: list[tuple[str, str]]) -> list[object]:
    """Returns the rows of each step, or "denied". Each step has a new connection."""
    outcomes = []
    for user, statements in steps:
        try:
            outcomes.append(server.query(*statements.split("; "), user=server.user if user == "admin" else user))
        except pymysql.MySQLError as error:
            if user == "admin" and error.args[0] == 1235:
                break  # A clear refusal is allowed, and the later steps depend on this one.
            if user == "admin":
                raise
            outcomes.append("denied")
    return outcomes


def scenario() -> None:
    mysql = MySQL(["character_set_server=utf8mb4", "mysql_native_password=ON", "log_bin_trust_function_creators=ON"])
    node = Cluster().get_followers()[0]
    difference_count = 0
    for steps in CASES:
        for (user, statements), expected, actual in zip(steps, run_steps(mysql, steps), run_steps(node, steps)):
            if expected != actual:
                difference_count += 1
                print(f"{user}: {statements}\n  MySQL: {expected}\n  Transload: {actual}")
    expect(not difference_count, f"{difference_count} outcomes differ from MySQL's")


run_scenario(scenario)
