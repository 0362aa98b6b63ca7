"""SQL-1: after an execution with a DOUBLE, YEAR(?) converts a date string to a number. MySQL returns its year.

Control: there is no earlier execution.
"""
from harness import IS_CONTROL, Cluster, expect, run_scenario


def scenario() -> None:
    rows = Cluster(1).nodes[0].query("PREPARE s FROM 'SELECT YEAR(?)'", "SET @number = 5e0, @text = '2020-02-02'",
                                     "DO 1" if IS_CONTROL else "EXECUTE s USING @number", "EXECUTE s USING @text")
    expect(rows == [(2020,)], f"the year is {rows}")


run_scenario(scenario)
