"""A number for CAST(? AS CHAR) makes MySQL prepare the statement again, so code = ? compares text.

Control: the cast gets a text in both executions.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

VALUE = "'5'" if IS_CONTROL else "5"
SETUP = ["SET sql_mode = ''", "CREATE TABLE t (code VARCHAR(9) PRIMARY KEY, note VARCHAR(9))", "INSERT INTO t (code) VALUES ('abc'), ('xyz')",
         "PREPARE p FROM 'UPDATE t SET note = CAST(? AS CHAR) WHERE code = ?'", "SET @note = 'a', @code = 1", "EXECUTE p USING @note, @code",
         f"SET @note = {VALUE}, @code = 'abc'", "EXECUTE p USING @note, @code"]

run_scenario(lambda: compare_statements(SETUP, ["SELECT * FROM t ORDER BY code"]))
