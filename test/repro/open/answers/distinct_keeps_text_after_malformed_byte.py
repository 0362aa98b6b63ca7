"""MySQL's COUNT(DISTINCT) and GROUP BY end an ascii text at its first malformed byte, so such values merge. The cluster keeps them apart.

Control: every byte is valid.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

BYTE = "20" if IS_CONTROL else "ff"
SETUP = ["SET sql_mode = ''", "CREATE TABLE t (v VARBINARY(9))", f"INSERT INTO t VALUES (x'61{BYTE}62'), (x'61{BYTE}63'), (x'61')"]

run_scenario(lambda: compare_statements(SETUP, ["SELECT COUNT(DISTINCT CONVERT(v USING ascii)) FROM t", "SELECT COUNT(*) FROM t GROUP BY CONVERT(v USING ascii)"]))
