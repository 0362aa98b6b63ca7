"""K49: The cluster accepts stored programs with invalid types, and a copy of a table that is locked only under an alias. MySQL rejects them.

Control: the statements are valid.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

STATEMENTS = [f"CREATE PROCEDURE declare_text() BEGIN DECLARE v VARCHAR({70 if IS_CONTROL else 70000}); END",
              f"CREATE PROCEDURE create_table() CREATE TABLE u (amount DECIMAL({9 if IS_CONTROL else 99}, 1))",
              f"LOCK TABLES t {'' if IS_CONTROL else 'AS other'} READ", "CREATE TEMPORARY TABLE copy LIKE t"]

run_scenario(lambda: compare_statements(["CREATE TABLE t (id INT PRIMARY KEY)"], STATEMENTS))
