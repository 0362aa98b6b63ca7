"""With OFFSET, a function with side effects runs more often than in MySQL after DISTINCT of a primary key, and less often in a sorted join.

Control: the function has no state.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

SETUP = ["CREATE TABLE t (id INT PRIMARY KEY, g INT)", "INSERT INTO t VALUES (1, 1), (2, 1), (3, 2), (4, 3)",
         f"CREATE FUNCTION f(n INT) RETURNS INT NO SQL RETURN {'n' if IS_CONTROL else '@call_count := COALESCE(@call_count, 0) + 1'}"]
STATEMENTS = ["SELECT DISTINCT id, f(id) FROM t LIMIT 2 OFFSET 2", "SET @call_count = 0",
              "SELECT a.id, f(a.id) FROM t a JOIN t b ON a.id = b.id ORDER BY a.g + b.g, a.id LIMIT 1 OFFSET 2", "SELECT @call_count"]

run_scenario(lambda: compare_statements(SETUP, STATEMENTS))
