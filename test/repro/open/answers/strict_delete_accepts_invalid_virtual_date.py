"""A strict DELETE removes a row whose indexed virtual date is invalid. MySQL gives error 1292 and keeps the row.

Control: the date is valid.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

SETUP = ["CREATE TABLE t (id INT PRIMARY KEY, j JSON, day DATE AS (COALESCE(j->'$.d', j->'$.e')), KEY (day))",
         f"INSERT IGNORE t (id, j) VALUES (1, JSON_OBJECT('d', {20200102 if IS_CONTROL else repr('2020-01-02')}))"]

run_scenario(lambda: compare_statements(SETUP, ["DELETE FROM t WHERE id = 1", "SELECT id FROM t"]))
