"""SQL-1: an UPDATE with IN (subquery) that reads a column after assigning it stores MySQL's values, or gets error 1235."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

STATEMENTS = [
    "CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY, status VARCHAR(10), previous_status VARCHAR(10))",
    "INSERT INTO orders (id, status) VALUES (1, 'paid'), (2, 'paid'), (3, 'paid'), (4, 'paid')",
    "CREATE TABLE shipments (order_id INT PRIMARY KEY)", "INSERT INTO shipments VALUES (1)",
    f"UPDATE orders SET status = 'shipped', previous_status = status WHERE id IN ({'1' if IS_CONTROL else 'SELECT order_id FROM shipments'})",
    "SELECT * FROM orders WHERE id = 1",
]


def ship_order(server: Server) -> list[tuple] | None:
    """Returns None if the statement is refused."""
    try:
        return server.query(*STATEMENTS)
    except pymysql.NotSupportedError:
        return None


def scenario() -> None:
    expected, actual = ship_order(MySQL()), ship_order(Cluster(1).nodes[0])
    expect(actual in (None, expected), f"MySQL stored {expected}, Transload stored {actual}")


run_scenario(scenario)
