"""MySQL keeps the fraction that JSON_VALUE(... RETURNING DATETIME) does not show through a merged view, and rounds it in the groups of an interval.

Control: the text has no fraction.
"""
from harness import IS_CONTROL, run_scenario
from oracle import compare_statements

VALUE = "JSON_VALUE(j, '$' RETURNING DATETIME)"
SETUP = ["CREATE TABLE t (j JSON)", f"""INSERT t VALUES ('"2020-12-31 10:00:00{'' if IS_CONTROL else '.678'}"')""", f"CREATE VIEW v AS SELECT {VALUE} AS at FROM t"]

run_scenario(lambda: compare_statements(SETUP, ["SELECT at + INTERVAL 1 MICROSECOND FROM v", f"SELECT {VALUE} + INTERVAL 1 DAY AS day, COUNT(*) FROM t GROUP BY day"]))
