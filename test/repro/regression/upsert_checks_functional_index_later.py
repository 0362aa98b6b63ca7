"""An upsert that conflicts with two rows updates the one whose index MySQL checks first. MySQL sorts a functional unique index that cannot be NULL
before the nullable indexes.

SQL-1: a statement gets MySQL 8.4's answer, or error 1235.
Control: both are plain indexes.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_cases

SCHEMA = [f"CREATE TABLE t (id INT PRIMARY KEY, phone INT, email VARCHAR(9) NOT NULL, visits INT, UNIQUE (phone), UNIQUE ({'email' if IS_CONTROL else '(LENGTH(email))'}))",
          "INSERT INTO t VALUES (1, 111, 'a', 0), (2, 222, 'bb', 0)"]
CASES = [["INSERT INTO t VALUES (3, 111, 'bb', 0) ON DUPLICATE KEY UPDATE visits = 1", "SELECT id FROM t WHERE visits = 1"]]

run_scenario(lambda: compare_cases(SCHEMA, CASES))
