"""In a READ ONLY transaction, MySQL gives error 1792 for EXPLAIN of a write, and for an UPDATE of a temporary table that joins a stored one.
The cluster runs both. No stored table changes.

Control: the transaction is READ WRITE.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_cases

START = ["CREATE TEMPORARY TABLE report (id INT, total INT)", f"START TRANSACTION READ {'WRITE' if IS_CONTROL else 'ONLY'}"]
CASES = [[*START, "UPDATE report JOIN t USING (id) SET total = n"], *([] if IS_CONTROL else [[*START, "EXPLAIN DELETE FROM t"]])]

run_scenario(lambda: compare_cases(["CREATE TABLE t (id INT, n INT)"], CASES))
