"""A prepared statement gets error 1235 if a placeholder in its select list was a number and is now a text. MySQL executes it.

Control: both values are texts.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

FIRST_VALUE = "'1'" if IS_CONTROL else "1"
SETUP = ["PREPARE p FROM 'SELECT ?'", f"SET @value = {FIRST_VALUE}", "EXECUTE p USING @value", "SET @value = '2'"]

run_scenario(lambda: compare_statements(SETUP, ["EXECUTE p USING @value"]))
