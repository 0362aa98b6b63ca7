"""A JSON member of a row list is compared in utf8mb4_bin with text that is not utf8mb4. MySQL uses the text's collation.

Control: the texts have the same letter case.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

SETUP = ["CREATE TABLE t (id INT PRIMARY KEY, j JSON, name VARCHAR(9) CHARSET latin1)", f"""INSERT t VALUES (1, '"x"', '"{'x' if IS_CONTROL else 'X'}"')"""]

run_scenario(lambda: compare_statements(SETUP, ["SELECT id FROM t WHERE (id, name) IN ((1, j), (9, j))"]))
