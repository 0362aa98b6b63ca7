"""K21, K36, K40: An invalid date, text that is no number, and malformed text give other values than in MySQL in a few forms.

SQL-1: a statement gets MySQL 8.4's answer, or error 1235.
Control: the values are valid.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_cases

DAY, NUMBER, TEXT = ("2024-01-02", "2", "ab") if IS_CONTROL else ("0000-00-00", "2.7y", "a🌻")
SCHEMA = ["CREATE TABLE t (n INT, day DATE)", f"INSERT IGNORE INTO t VALUES (3, '{DAY}')"]
CASES = [["SELECT COALESCE(GREATEST(day, day)) = day FROM t"],
         [f"SET @v = '{NUMBER}'", "PREPARE s FROM 'SELECT ? / 7, NULLIF(?, n) FROM t'", "EXECUTE s USING @v, @v"],
         ["SET NAMES utf8mb3", f"SET @long = '{TEXT}', @short = 'a'", "SELECT HEX(v) FROM (SELECT @long AS v UNION SELECT @short) d ORDER BY 1"]]

run_scenario(lambda: compare_cases(SCHEMA, CASES))
