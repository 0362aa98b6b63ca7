"""A comparison of swe7 text with an ASCII character that swe7 lacks fails with another error than 1235. MySQL accepts it (K114).

SQL-1: a statement gets MySQL 8.4's answer, or error 1235.
Control: swe7 has the character.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_cases

SCHEMA = ["CREATE TABLE c (a INT, s VARCHAR(3) CHARSET swe7)"]

run_scenario(lambda: compare_cases(SCHEMA, [[f"SELECT a FROM c WHERE s = '{'a' if IS_CONTROL else '{'}'"]]))
