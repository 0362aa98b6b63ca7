"""SQL-1: an UPDATE of the row that a user variable identifies may have EXISTS and read an earlier assignment.

Control: id = 1.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def update_item(server: Server) -> object:
    try:
        return server.query(
            "CREATE DATABASE d", "USE d", "CREATE TABLE items (id INT PRIMARY KEY, quantity INT, total INT)", "INSERT INTO items VALUES (1, 1, 5), (2, 1, 5)",
            "CREATE TABLE stock (id INT PRIMARY KEY, item_id INT NOT NULL, KEY (item_id))", "INSERT INTO stock VALUES (1, 1), (2, 2)", "SET @id = 1",
            f"UPDATE items SET quantity = quantity + 1, total = quantity * 5 WHERE id = {'1' if IS_CONTROL else '@id'} "
            "AND EXISTS (SELECT 1 FROM stock WHERE item_id = items.id)", "SELECT quantity, total FROM items WHERE id = 1")
    except pymysql.NotSupportedError as error:
        return error.args


def scenario() -> None:
    expected, actual = update_item(MySQL()), update_item(Cluster(1).nodes[0])
    expect(actual == expected, f"the result is {actual}, in MySQL {expected}")


run_scenario(scenario)
