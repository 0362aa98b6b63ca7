"""With autocommit = 0, ROLLBACK TO a savepoint that precedes the first use of a table keeps the row locks. MySQL releases them.

Control: the savepoint directly follows BEGIN.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_cases

SCHEMA = ["CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)"]
STATEMENTS = ["BEGIN" if IS_CONTROL else "SET autocommit = 0", "SAVEPOINT s", "SELECT id FROM t WHERE id = 1 FOR UPDATE", "ROLLBACK TO s",
              "other: SELECT id FROM t WHERE id = 1 FOR UPDATE NOWAIT"]

run_scenario(lambda: compare_cases(SCHEMA, [STATEMENTS]))
