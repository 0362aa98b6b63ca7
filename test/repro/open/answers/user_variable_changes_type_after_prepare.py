"""MySQL keeps the type that a user variable had at PREPARE if it was NULL, or a DECIMAL that has become text. The cluster takes the new type.

Control: the variable has its last value at PREPARE.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

# Each case has the first value, the last value and the prepared expression.
CASES = [("NULL", "1.5", "IFNULL(@was_null, 0) = '1.50'"), ("1.5", "'2.75'", "COALESCE(@was_decimal, 10) < '10'")]
STATEMENTS = [statement for variable, (first, last, expression) in zip(("@was_null", "@was_decimal"), CASES) for statement in (
    f"SET {variable} = {last if IS_CONTROL else first}", f'PREPARE s FROM "SELECT {expression}"', f"SET {variable} = {last}", "EXECUTE s")]

run_scenario(lambda: compare_statements([], STATEMENTS))
