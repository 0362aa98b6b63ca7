"""SQL-1: a write changes the rows that it changes in MySQL.

Trigger: a BIGINT key above 2^53 is compared with a user variable that holds its digits as text. Control: the variable holds an integer.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

STATEMENTS = ["CREATE DATABASE d", "CREATE TABLE d.t (id BIGINT PRIMARY KEY)", "INSERT INTO d.t VALUES (1), (9007199254740992), (9007199254740993)",
              "SET @id = " + ("9007199254740993" if IS_CONTROL else "'9007199254740993'"), "DELETE FROM d.t WHERE id = @id", "SELECT id FROM d.t ORDER BY id"]


def scenario() -> None:
    expected, actual = MySQL().query(*STATEMENTS), Cluster(1).nodes[0].query(*STATEMENTS)
    expect(actual == expected, f"the remaining rows are {actual}, and {expected} in MySQL")


run_scenario(scenario)
