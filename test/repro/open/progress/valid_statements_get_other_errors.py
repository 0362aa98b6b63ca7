"""Statements that MySQL accepts fail with another error than 1235 (K114): NOT NULL for a stored column with a foreign key,
and a comparison of swe7 text with an ASCII character that swe7 lacks.

SQL-1: a statement gets MySQL 8.4's answer, or error 1235.
Control: the column stays nullable, and swe7 has the character.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_cases

SCHEMA = ["CREATE TABLE p (id INT PRIMARY KEY)", "CREATE TABLE c (a INT, g INT AS (a) STORED, s VARCHAR(3) CHARSET swe7, FOREIGN KEY (g) REFERENCES p (id))"]
CASES = [[f"ALTER TABLE c MODIFY g INT AS (a) STORED {'NULL' if IS_CONTROL else 'NOT NULL'}"], [f"SELECT a FROM c WHERE s = '{'a' if IS_CONTROL else '{'}'"]]

run_scenario(lambda: compare_cases(SCHEMA, CASES))
