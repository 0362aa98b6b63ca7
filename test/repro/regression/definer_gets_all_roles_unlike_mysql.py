"""Under activate_all_roles_on_login, a definer must have only its default roles, as in MySQL, although its manual says otherwise (SQL-1).

Control: the role is a default one.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

SETUP = [
    "SET GLOBAL activate_all_roles_on_login = ON", "CREATE TABLE t (n INT)", "CREATE ROLE reader", "GRANT SELECT ON app.t TO reader",
    "CREATE USER owner ACCOUNT LOCK", "GRANT EXECUTE, EVENT, INSERT ON app.* TO owner", "GRANT reader TO owner", f"SET DEFAULT ROLE {'reader' if IS_CONTROL else 'NONE'} TO owner",
    "CREATE DEFINER = owner VIEW v AS SELECT n FROM t", "CREATE DEFINER = owner PROCEDURE read_rows() SELECT n FROM t",
    "CREATE TABLE runs (was_denied BOOL)", "CREATE DEFINER = owner EVENT e ON SCHEDULE AT NOW() DO BEGIN DECLARE was_denied BOOL DEFAULT FALSE; "
    "DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET was_denied = TRUE; DO (SELECT COUNT(*) FROM t); INSERT INTO runs VALUES (was_denied); END",
    "CREATE PROCEDURE wait_for_run() WHILE NOT EXISTS (SELECT 1 FROM runs) DO DO SLEEP(0.05); END WHILE", "CALL wait_for_run()",
]

run_scenario(lambda: compare_statements(SETUP, ["SELECT n FROM v", "CALL read_rows()", "SELECT * FROM runs"]))
