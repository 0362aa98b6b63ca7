"""A query reads NULL from a user variable that a stored function of the same select list has just set, if the variable was unset before.

A function returns a second value in that way. Only the first such query of a connection is wrong, so a pool gives varying answers.

SQL-1.
Control: SET gives the variable a value first.
"""
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario


def run_query(server: Server) -> list[tuple]:
    server.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY, net INT)", "INSERT INTO orders VALUES (1, 100), (2, 200)",
                 "CREATE FUNCTION compute_gross(net INT) RETURNS INT NO SQL BEGIN SET @tax = net DIV 5; RETURN net + @tax; END")
    connection = server.connect(database="d")
    if IS_CONTROL:
        query(connection, "SET @tax = 0")
    rows = query(connection, "SELECT compute_gross(net), @tax FROM orders ORDER BY id")
    return [(gross, tax and int(tax)) for gross, tax in rows]


def check_scenario() -> None:
    expected_rows, actual_rows = run_query(MySQL()), run_query(Cluster(1).get_leader())
    expect(actual_rows == expected_rows, f"MySQL returns {expected_rows}, and the cluster {actual_rows}")


run_scenario(check_scenario)
