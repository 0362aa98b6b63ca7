"""A call of any stored function makes each unset user variable of the statement a binary string, even if the function sets none.

IFNULL(@unset, 'a') then compares case-sensitively, and COALESCE(@unset, 5) is returned as bytes. Release 96ea947 gave MySQL's result.

SQL-1.
Control: the statement calls a built-in function.
"""
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def run_query(server: Server) -> list[tuple]:
    server.query("CREATE DATABASE d", "CREATE FUNCTION d.get_one() RETURNS INT DETERMINISTIC RETURN 1")
    return server.query(f"SELECT {'ABS(1)' if IS_CONTROL else 'd.get_one()'}, IFNULL(@unset, 'a') = 'A', COALESCE(@unset, 5)")


def check_scenario() -> None:
    expected_rows, actual_rows = run_query(MySQL()), run_query(Cluster(1).get_leader())
    expect(actual_rows == expected_rows, f"MySQL returns {expected_rows}, and the cluster {actual_rows}")


run_scenario(check_scenario)
