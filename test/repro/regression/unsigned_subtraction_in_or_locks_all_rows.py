"""TXN-1: a joined write locks only the keys of its OR, although the branches subtract from an UNSIGNED column."""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario


def update_unrelated_row(server: Server) -> int:
    """Returns the error number, or 0."""
    with server.connect() as connection:
        query(connection, "CREATE DATABASE d", "USE d", "CREATE TABLE warehouses (id INT PRIMARY KEY, is_open BOOL)", "INSERT INTO warehouses VALUES (0, 1), (1, 1)",
              f"CREATE TABLE stock (id INT PRIMARY KEY, warehouse_id INT, quantity INT {'' if IS_CONTROL else 'UNSIGNED'})",
              "INSERT INTO stock VALUES " + ",".join(f"({i}, {i % 2}, 10)" for i in range(2000)), "ANALYZE TABLE stock, warehouses", "BEGIN",
              "UPDATE stock s JOIN warehouses w ON w.id = s.warehouse_id SET s.quantity = s.quantity - 1 "
              "WHERE w.is_open AND ((s.id = 5 AND s.quantity - 1 >= 0) OR (s.id = 6 AND s.quantity - 1 >= 0))")
        try:
            server.query("SET innodb_lock_wait_timeout = 2", "UPDATE d.stock SET quantity = 3 WHERE id = 900")
        except pymysql.MySQLError as error:
            return error.args[0]
        return 0


def scenario() -> None:
    expected, actual = update_unrelated_row(MySQL()), update_unrelated_row(Cluster(1).nodes[0])
    expect(actual == expected, f"the update of an unrelated row gets error {actual}, in MySQL {expected}")


run_scenario(scenario)
