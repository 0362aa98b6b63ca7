"""MySQL evaluates GET_LOCK with constant arguments in a condition even if no row reaches it. The cluster takes no lock then if the same term has a column.

Control: the table has a row.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

SETUP = ["CREATE TABLE t (id INT PRIMARY KEY)", *(["INSERT INTO t VALUES (1)"] if IS_CONTROL else [])]
STATEMENTS = ["SELECT id FROM t WHERE id = 9 OR GET_LOCK('a', 0)", "SELECT IS_FREE_LOCK('a')"]

run_scenario(lambda: compare_statements(SETUP, STATEMENTS))
