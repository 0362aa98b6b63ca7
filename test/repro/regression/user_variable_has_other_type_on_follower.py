"""A write through a follower must read a user variable in the same type as MySQL does."""
from harness import Cluster, MySQL, expect, run_scenario

RUNNING_TOTAL = "UPDATE t SET d = (@s := IFNULL(@s, 0) + d)"
CASES = [
    *([f"SET @s = {value}", "SET @s = NULL", RUNNING_TOTAL] for value in ("0", "0.0", "0e0", "'a'")),
    ["SET @s = 1", "PREPARE p FROM 'UPDATE t SET d = @s + 0'", "SET @s = 1.25", "EXECUTE p"],
    ["SET @s = 1", "SELECT f()", "SET @s = 1.25", "UPDATE t SET d = f()"],
    ["SET @s = DATE'2020-01-02'", "UPDATE t SET d = 7 WHERE name <> @s"],
]


def check_scenario() -> None:
    servers = MySQL(), Cluster().get_followers()[0]
    for server in servers:
        server.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, d DECIMAL(8, 2), name CHAR(1) COLLATE utf8mb4_general_ci)",
                     "CREATE FUNCTION d.f() RETURNS DECIMAL(8, 2) NO SQL RETURN @s + 0")
    for case in CASES:
        expected, actual = (server.query("REPLACE INTO t VALUES (1, 1.25, 'a'), (2, 3.25, 'b')", *case, "SELECT d FROM t ORDER BY id", database="d") for server in servers)
        expect(actual == expected, f"{case}: expected {expected}, actual {actual}")


run_scenario(check_scenario)
