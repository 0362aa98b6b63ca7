"""A unique functional index on a quotient of integers has only nine fractional digits, also if its scale is larger.

Control: div_precision_increment is 9.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

SETUP = [f"SET div_precision_increment = {9 if IS_CONTROL else 12}", "CREATE TABLE t (a INT, b INT, UNIQUE KEY ((a / b)))"]

run_scenario(lambda: compare_statements(SETUP, ["INSERT INTO t VALUES (1, 3), (333333333, 1000000000)"]))
