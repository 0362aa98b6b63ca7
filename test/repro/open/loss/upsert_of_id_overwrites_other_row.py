"""SQL-1: each row of INSERT ... ON DUPLICATE KEY UPDATE updates the row with its own unique key.

Trigger: a multi-row upsert leaves the AUTO_INCREMENT id to the server, and its update list includes id = VALUES(id), as a
list generated from a model's attributes does.
Expected (MySQL 8.4): each product gets its own new price, and a new id.
Actual: the first product gets the price of the last one, the others keep their old prices, and a new product is never inserted. There is no
error or warning. If the list also has sku, as in Sequelize's bulkCreate with all attributes in updateOnDuplicate, it gets a false 1062.
Control: the update list omits id.
Cause (from the code): internal/sql/dml/insert.go:125 gives the next row the generated value that this row "did not use", although the update has
stored it. Each later row then collides with the first product on the primary key.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

STATEMENTS = [
    "CREATE DATABASE d", "USE d",
    "CREATE TABLE products (id INT AUTO_INCREMENT PRIMARY KEY, sku VARCHAR(10) NOT NULL UNIQUE, price INT)",
    "INSERT INTO products (sku, price) VALUES ('bolt', 1), ('crate', 20), ('pallet', 300)",
    "INSERT INTO products (id, sku, price) VALUES (NULL, 'bolt', 2), (NULL, 'crate', 25), (NULL, 'drum', 50), (NULL, 'pallet', 350)"
    f" ON DUPLICATE KEY UPDATE {'' if IS_CONTROL else 'id = VALUES(id), '}price = VALUES(price)",
    "SELECT sku, price FROM products ORDER BY sku",
]


def update_prices(server: Server) -> list[tuple] | None:
    """Returns None if the statement is refused."""
    try:
        return server.query(*STATEMENTS)
    except pymysql.NotSupportedError:
        return None


def scenario() -> None:
    expected, actual = update_prices(MySQL()), update_prices(Cluster(1).nodes[0])
    expect(actual in (None, expected), f"MySQL stored {expected}, Transload stored {actual}")


run_scenario(scenario)
