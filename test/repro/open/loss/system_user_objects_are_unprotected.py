"""SEC-2, SQL-1: definer rights are enforced, and only SYSTEM_USER may act on a system account.

Trigger: (1) an account with ALL on one database alters an administrator's SQL SECURITY INVOKER helper there to
DEFINER; (2) one with SET_ANY_DEFINER names an administrator, or root at an unknown host, as the definer; (3) one
with CREATE USER creates a missing definer's account, or drops a definer; (4) GRANT to an administrator.
Control: those accounts also have SYSTEM_USER and ALLOW_NONEXISTENT_DEFINER.
Expected: MySQL 8.4 refuses each (1227, 4006).
Actual: all succeed; in (1) and (2) the account then runs its own SQL with every privilege. CONNECTION_ADMIN
can likewise KILL a SYSTEM_USER session (internal/server/kill.go:79; MySQL: 1095).
Cause (proven by reading): internal/sql/engine/ddl_privileges.go:37 and :63 never look at the definer's SYSTEM_USER or
existence; accounts/grant_statements.go:226 and accounts/user_statements.go:11 lack the other checks.
"""
import pymysql
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Server, expect, run_scenario

LOGIN = f"IDENTIFIED WITH mysql_native_password BY '{PASSWORD}'"
TABLE = "CREATE DATABASE hr; CREATE TABLE hr.pay (id INT PRIMARY KEY, amount INT); INSERT INTO hr.pay VALUES (1, 90000)"
EXTRA = "SYSTEM_USER, ALLOW_NONEXISTENT_DEFINER" if IS_CONTROL else "USAGE"
CASES = [[
    ("admin", f"{TABLE}; CREATE DATABASE shop; CREATE USER dba, app {LOGIN}, deploy {LOGIN}, helpdesk {LOGIN}; GRANT ALL ON *.* TO dba"),
    ("admin", f"GRANT ALL ON shop.* TO app, deploy WITH GRANT OPTION; GRANT {EXTRA} ON *.* TO app, deploy, helpdesk"),
    ("admin", "CREATE DEFINER = dba PROCEDURE shop.count_rows(name TEXT) SQL SECURITY INVOKER "
              "BEGIN SET @text = CONCAT('SELECT COUNT(*) FROM ', name);\nPREPARE s FROM @text;\nEXECUTE s;\nEND"),
    ("app", "CALL shop.count_rows('hr.pay')"),
    ("app", "ALTER PROCEDURE shop.count_rows SQL SECURITY DEFINER"),
    ("app", "CALL shop.count_rows('hr.pay UNION ALL SELECT amount FROM hr.pay')"),
    ("app", "GRANT SELECT ON shop.* TO dba"),
], [
    ("admin", "GRANT SET_ANY_DEFINER ON *.* TO deploy"),
    ("deploy", "CREATE DEFINER = dba PROCEDURE shop.p() SELECT * FROM hr.pay; CALL shop.p()"),
    ("deploy", "CREATE DEFINER = root@nowhere PROCEDURE shop.q() SELECT * FROM hr.pay"),
], [
    ("admin", "GRANT CREATE USER ON *.* TO helpdesk; CREATE USER author; CREATE DEFINER = author VIEW shop.v AS SELECT 1"),
    ("admin", "CREATE DEFINER = missing PROCEDURE shop.orphan() SELECT 1"),
    ("helpdesk", "CREATE USER missing"),
    ("helpdesk", "DROP USER author"),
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
