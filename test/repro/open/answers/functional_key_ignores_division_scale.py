"""A unique functional index on a quotient keeps the scale of its creation in MySQL. The cluster always has four more digits than the dividend.

Control: div_precision_increment has its default.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

SETUP = [f"SET div_precision_increment = {4 if IS_CONTROL else 8}", "CREATE TABLE t (a INT, b INT, UNIQUE KEY ((a / b)))"]

run_scenario(lambda: compare_statements(SETUP, ["INSERT INTO t VALUES (1, 3), (33333, 100000)"]))
