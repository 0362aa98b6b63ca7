"""SQL-1: a statement gets MySQL's outcome or error 1235.

NULLIF of a TIME is text. MySQL gives it latin1's collation, in which ':' follows the digits. bindNullIf (internal/sql/builtin/control.go) gives it
the connection's. Trigger: a TIME of 100 hours or more. Control: hours with two digits.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

STATEMENTS = ["SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci", "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, duration TIME)",
              f"INSERT INTO d.t VALUES (1, '10:00:00'), (2, '{99 if IS_CONTROL else 100}:00:00')", "SELECT id FROM d.t ORDER BY NULLIF(duration, '00:00:00')"]


def scenario() -> None:
    expected, actual = MySQL().query(*STATEMENTS), Cluster(1).nodes[0].query(*STATEMENTS)
    expect(actual == expected, f"the order is {actual}, and {expected} in MySQL")


run_scenario(scenario)
