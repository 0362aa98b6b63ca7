"""A blank string parameter that is compared with an integer key locks only the key 0. The control binds "0".
"""

from harness import IS_CONTROL, Cluster, MySQL, expect, pymysql, query, run_scenario

STATEMENTS = [
    "SELECT id FROM orders WHERE id = ? FOR UPDATE",
    "SELECT id FROM orders WHERE id IN (?, 5) FOR UPDATE",
    "SELECT id FROM orders WHERE customer_id = ? FOR UPDATE",
    "UPDATE IGNORE orders SET total = 1 WHERE id = ?",
]


def is_unrelated_row_locked(server, statement):
    with server.connect(database="shop", autocommit=False) as connection:
        query(connection, f"PREPARE s FROM '{statement}'", "SET @p = '0'" if IS_CONTROL else "SET @p = ''", "EXECUTE s USING @p")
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
        server.query("CREATE DATABASE shop", "USE shop", "CREATE TABLE orders (id INT PRIMARY KEY, customer_id INT, total INT, KEY (customer_id))",
                     "INSERT INTO orders VALUES " + ", ".join(f"({i}, {i}, 0)" for i in range(1, 1001)))
    expected, actual = ([s for s in STATEMENTS if is_unrelated_row_locked(server, s)] for server in servers)
    expect(actual == expected, f"statements that lock the unrelated row 500: MySQL {expected}, Transload {actual}")


run_scenario(compare_servers)
