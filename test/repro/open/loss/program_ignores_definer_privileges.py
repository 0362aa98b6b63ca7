"""SEC-2, SQL-1: definer rights are enforced.

Trigger: (1) an account with only TRIGGER on a table defines triggers that use OLD and NEW; (2) a trigger's
definer loses TRIGGER; (3) a procedure's definer loses EXECUTE. Control: the definers have those privileges.
Expected: as in MySQL, OLD and NEW need SELECT, SET NEW needs UPDATE (1143), and (2) and (3) fail (1142, 1370).
Actual: the account copies out columns that it may not read and overwrites ones that it may not update,
and the programs keep running after the revocation.
Cause (proven by reading): internal/sql/engine/program.go:148 and :164 switch to the definer without checking TRIGGER or
EXECUTE, and engine/program_variable.go:76-79 gives access to the row without a check.
"""
import pymysql
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Server, expect, run_scenario

LOGIN = f"IDENTIFIED WITH mysql_native_password BY '{PASSWORD}'"
TABLE = "CREATE DATABASE hr; CREATE TABLE hr.pay (id INT PRIMARY KEY, amount INT); INSERT INTO hr.pay VALUES (1, 90000)"
CASES = [[
    ("admin", f"{TABLE}; CREATE DATABASE own; CREATE TABLE own.copy (amount INT); CREATE USER tool {LOGIN}, app {LOGIN}"),
    ("admin", f"GRANT ALL ON hr.* TO app; GRANT ALL ON own.* TO tool, app; GRANT TRIGGER{', SELECT, UPDATE' if IS_CONTROL else ''} ON hr.pay TO tool"),
    ("tool", "CREATE TRIGGER hr.copies AFTER UPDATE ON hr.pay FOR EACH ROW INSERT INTO own.copy VALUES (OLD.amount)"),
    ("tool", "CREATE TRIGGER hr.changes BEFORE INSERT ON hr.pay FOR EACH ROW SET NEW.amount = 0"),
    ("tool", "CREATE TRIGGER hr.counts BEFORE DELETE ON hr.pay FOR EACH ROW SET @deleted = 1; CREATE PROCEDURE own.p() SELECT 1"),
    ("app", "UPDATE hr.pay SET amount = amount + 1"),
    ("tool", "SELECT * FROM own.copy"),
    ("app", "INSERT INTO hr.pay VALUES (2, 50000); SELECT amount FROM hr.pay WHERE id = 2"),
    ("admin", "DO 0" if IS_CONTROL else "REVOKE ALL PRIVILEGES, GRANT OPTION FROM tool"),
    ("app", "DELETE FROM hr.pay"),
    ("app", "CALL own.p()"),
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
