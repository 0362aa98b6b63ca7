"""MySQL keeps the fraction that JSON_VALUE(... RETURNING DATETIME) does not show in the results of COALESCE, TIMEDIFF and intervals.

Control: the text has no fraction.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

VALUE = f"""JSON_VALUE('"2020-12-31 10:00:00{'' if IS_CONTROL else '.678'}"', '$' RETURNING DATETIME)"""

run_scenario(lambda: compare_statements([], [f"SELECT COALESCE({VALUE}, NOW(3)), {VALUE} + INTERVAL 1 MICROSECOND"]))
