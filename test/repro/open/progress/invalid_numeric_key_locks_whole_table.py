"""TXN-1: a locking read of an integer key locks only its range.

Trigger: the key is a string that is not wholly a number. Control: the statement also has a numeric range.
Cause: Comparator.FindBound rejects a value whose conversion warns, so the whole table is scanned.
"""

from harness import IS_CONTROL, Cluster, MySQL, expect, pymysql, query, run_scenario

STATEMENTS = [
    "SELECT id FROM orders o WHERE id = 'undefined' FOR UPDATE",
    "SELECT id FROM orders o WHERE id IN ('4', 'null') FOR UPDATE",
]


def is_unrelated_row_locked(server, statement):
    if IS_CONTROL:
        statement = statement.replace("WHERE", "WHERE o.id < 6 AND")
    with server.connect(database="shop", autocommit=False) as connection:
        query(connection, statement)
        try:
            server.query("SELECT id FROM shop.orders WHERE id = 500 FOR UPDATE NOWAIT")
        except pymysql.MySQLError as error:
            if error.args[0] != 3572:
                raise
            return True
        finally:
            connection.rollback()
        return False


def compare_servers():
    servers = [MySQL(), Cluster(1).get_leader()]
    for server in servers:
        server.query("CREATE DATABASE shop", "USE shop", "CREATE TABLE orders (id INT PRIMARY KEY, token CHAR(36))",
                     "CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
                     "INSERT INTO orders VALUES " + ", ".join(f"({i}, '')" for i in range(1, 1001)), "INSERT INTO items SELECT id, id FROM orders",
                     "ANALYZE TABLE orders, items")
    expected, actual = ([s for s in STATEMENTS if is_unrelated_row_locked(server, s)] for server in servers)
    expect(actual == expected, f"statements that lock the unrelated row 500: MySQL {expected}, Transload {actual}")


run_scenario(compare_servers)
