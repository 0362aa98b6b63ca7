"""Under activate_all_roles_on_login, a definer has all its roles, as MySQL's manual says. MySQL itself activates only the default ones (SQL-1).

Control: the role is a default one.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

SETUP = [
    "SET GLOBAL activate_all_roles_on_login = ON", "CREATE TABLE t (n INT)", "CREATE ROLE reader", "GRANT SELECT ON app.t TO reader",
    "CREATE USER owner ACCOUNT LOCK", "GRANT EXECUTE ON app.* TO owner", "GRANT reader TO owner", f"SET DEFAULT ROLE {'reader' if IS_CONTROL else 'NONE'} TO owner",
    "CREATE DEFINER = owner VIEW v AS SELECT n FROM t", "CREATE DEFINER = owner PROCEDURE read_rows() SELECT n FROM t",
]

run_scenario(lambda: compare_statements(SETUP, ["SELECT n FROM v", "CALL read_rows()"]))
