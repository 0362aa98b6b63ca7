"""JSON_VALUE(... RETURNING DATETIME) drops a fraction at once. MySQL keeps it in casts, arithmetic and comparisons without an index.

Control: the text has no fraction.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

VALUE = f"""JSON_VALUE('"2020-12-31 10:00:00{'' if IS_CONTROL else '.678'}"', '$' RETURNING DATETIME)"""

run_scenario(lambda: compare_statements([], [f"SELECT CAST({VALUE} AS DATETIME(6)), {VALUE} + 0, {VALUE} = '2020-12-31 10:00:00'"]))
