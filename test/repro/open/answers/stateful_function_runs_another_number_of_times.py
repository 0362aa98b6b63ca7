"""A function with side effects, or RAND(seed), runs less often than in MySQL in a grouped query and in a merged derived table.

Control: the expressions have no state.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

SETUP = ["CREATE TABLE t (id INT PRIMARY KEY, g INT)", "INSERT INTO t VALUES (1, 1), (2, 1), (3, 2), (4, 3)",
         f"CREATE FUNCTION f(n INT) RETURNS INT NO SQL RETURN {'n' if IS_CONTROL else '@call_count := COALESCE(@call_count, 0) + 1'}"]
STATEMENTS = ["SELECT g, f(g) x FROM t GROUP BY g HAVING x > 1",
              f"SELECT g, FLOOR({'g / 4' if IS_CONTROL else 'RAND(1)'} * 100) x FROM t GROUP BY g HAVING x > 20",
              "SET @call_count = 0", "SELECT x, x FROM (SELECT f(id) x FROM t) derived"]

run_scenario(lambda: compare_statements(SETUP, STATEMENTS))
