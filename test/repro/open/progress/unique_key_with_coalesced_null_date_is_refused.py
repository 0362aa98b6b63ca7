"""A unique index on COALESCE(YEAR(d), 0) refuses a row whose date is NULL with error 1235. MySQL accepts it.

Control: the row has a date.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

SETUP = ["CREATE TABLE t (id INT PRIMARY KEY, d DATE, UNIQUE ((COALESCE(YEAR(d), 0))))"]

run_scenario(lambda: compare_statements(SETUP, [f"INSERT t VALUES (1, {'20240301' if IS_CONTROL else 'NULL'})", "SELECT id FROM t"]))
