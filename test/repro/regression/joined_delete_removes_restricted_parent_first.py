"""A joined DELETE of orders, their addresses and their items gets error 1451, because it deletes the address before the order that refers to it.

SQL-1: a statement gets MySQL 8.4's answer, or error 1235. MySQL starts at `orders`, the first table of FROM and the only filtered one.
Control: the statement does not join `items`.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

SCHEMA = ["CREATE TABLE addresses (id INT PRIMARY KEY)",
          "CREATE TABLE orders (id INT PRIMARY KEY, address_id INT, state INT, KEY (state), FOREIGN KEY (address_id) REFERENCES addresses (id))",
          "CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
          "INSERT INTO addresses VALUES " + ", ".join(f"({i})" for i in range(200)),
          "INSERT INTO orders SELECT id, id, id < 2 FROM addresses", "INSERT INTO items SELECT id, id FROM orders", "ANALYZE TABLE addresses, orders, items"]
STATEMENT = ("DELETE o, a FROM orders o JOIN addresses a ON a.id = o.address_id WHERE o.state = 1" if IS_CONTROL else
             "DELETE o, a, i FROM orders o JOIN addresses a ON a.id = o.address_id LEFT JOIN items i ON i.order_id = o.id WHERE o.state = 1")


def get_outcome(server: Server) -> list[tuple] | int:
    connection = server.connect()
    query(connection, "CREATE DATABASE d", "USE d", *SCHEMA)
    try:
        return query(connection, STATEMENT, "SELECT (SELECT COUNT(*) FROM orders), (SELECT COUNT(*) FROM addresses), (SELECT COUNT(*) FROM items)")
    except pymysql.MySQLError as error:
        return error.args[0]


def check_scenario() -> None:
    expected, actual = get_outcome(MySQL()), get_outcome(Cluster(1).nodes[0])
    expect(actual == expected, f"MySQL: {expected}, cluster: {actual}")


run_scenario(check_scenario)
