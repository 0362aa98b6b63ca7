"""In TIMEDIFF, MySQL treats JSON_VALUE(... RETURNING DATE) as a DATETIME if its text has a time. The cluster treats it as a DATE.

Control: the text has no time.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

SETUP = ["CREATE TABLE t (j JSON)", f"""INSERT t VALUES ('"2020-12-31{'' if IS_CONTROL else ' 10:00:00'}"')"""]

run_scenario(lambda: compare_statements(SETUP, ["SELECT TIMEDIFF(JSON_VALUE(j, '$' RETURNING DATE), TIMESTAMP '2020-12-31 01:00:00') FROM t"]))
