"""SEC-2, SEC-3, SQL-1, SQL-6: a restricted account gets what MySQL gives it.

Trigger and cause (all by reading), one for each case. Control: only the administrator's statements run.
1. SET SESSION of a restricted variable needs no privilege, so any account lifts sql_require_primary_key
   (internal/sql/engine/set.go:137).
2. A network with host bits, such as 127.0.0.5/24, admits the whole network; in MySQL nobody (accounts/host.go:33).
3. SET DEFAULT ROLE, and the session's SET ROLE within its own definer view, activate roles that MySQL does
   not (engine/access.go:32); only the view is shown here.
4. OPTIMIZE and REPAIR need no INSERT (engine/maintenance.go); VALUES(column) and the target of a
   multi-table DELETE need no SELECT (engine/query_privileges.go:85).
5. SHOW CREATE PROCEDURE with EXECUTE, and CREATE TABLE ... LIKE with column grants, are falsely denied;
   DESCRIBE of an INVOKER view on an unreadable table is empty (engine/show.go, engine/ddl_privileges.go:27).
"""
import pymysql
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Server, expect, run_scenario

LOGIN = f"IDENTIFIED WITH mysql_native_password BY '{PASSWORD}'"
TABLE = "CREATE DATABASE hr; CREATE TABLE hr.pay (id INT PRIMARY KEY, amount INT); INSERT INTO hr.pay VALUES (1, 90000)"
CASES = [[
    ("admin", f"{TABLE}; CREATE DATABASE own; CREATE USER app {LOGIN}; GRANT ALL ON own.* TO app; SET GLOBAL sql_require_primary_key = ON"),
    ("app", "SET sql_require_primary_key = OFF; CREATE TABLE own.keyless (a INT)"),
    ("app", "SET max_allowed_packet = 1073741824"),
], [
    ("admin", f"CREATE USER single@'127.0.0.5/24' {LOGIN}"),
    ("single", "SELECT 1"),
], [
    ("admin", "CREATE ROLE reader; GRANT SELECT ON hr.* TO reader; GRANT reader TO app; CREATE DEFINER = app VIEW own.v AS SELECT * FROM hr.pay"),
    ("app", "SET ROLE reader; SELECT * FROM own.v"),
], [
    ("admin", f"CREATE USER writer {LOGIN}; GRANT INSERT, UPDATE, DELETE ON hr.pay TO writer"),
    ("app", "SET ROLE reader; REPAIR TABLE hr.pay"),
    ("writer", "INSERT INTO hr.pay VALUES (1, 5) ON DUPLICATE KEY UPDATE amount = VALUES(amount)"),
    ("writer", "USE hr; DELETE pay FROM pay, (SELECT 1) one"),
], [
    ("admin", f"CREATE USER caller {LOGIN}; CREATE PROCEDURE hr.p() DO 1; CREATE SQL SECURITY INVOKER VIEW own.i AS SELECT * FROM hr.pay"),
    ("admin", "GRANT EXECUTE ON hr.* TO caller; GRANT ALL ON own.* TO caller"),
    ("caller", "SHOW CREATE PROCEDURE hr.p; DO 0"),
    ("caller", "DESCRIBE own.i"),
    ("admin", "GRANT SELECT (id) ON hr.pay TO caller"),
    ("caller", "CREATE TABLE own.copy LIKE hr.pay"),
]]
if IS_CONTROL:
    CASES = [[step for step in steps if step[0] == "admin"] for steps in CASES]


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
