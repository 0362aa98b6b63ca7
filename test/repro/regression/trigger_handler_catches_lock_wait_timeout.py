"""A handler in a trigger or stored function catches a lock wait timeout. In MySQL that error ends the whole statement.

The trigger counts orders, and ignores the duplicate key of its counter row with a handler for SQLEXCEPTION. While that row is locked,
MySQL fails the INSERT with 1205, and the retry counts the order. The cluster acknowledges the INSERT, and the count is lost.

SQL-1, TXN-7: error 1205 undoes the statement.
Control: no lock is held.
"""
import pymysql
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

TRIGGER = """CREATE TRIGGER count_order AFTER INSERT ON orders FOR EACH ROW
BEGIN
  DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN END;
  INSERT INTO totals VALUES (NEW.customer, 0);
  UPDATE totals SET order_count = order_count + 1 WHERE customer = NEW.customer;
END"""


def run_insert(server: Server) -> dict[str, object]:
    server.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY, customer INT)",
                 "CREATE TABLE totals (customer INT PRIMARY KEY, order_count INT)", TRIGGER, "INSERT INTO orders VALUES (1, 7)")
    blocker, writer, error_number = server.connect(database="d"), server.connect(database="d"), None
    if not IS_CONTROL:
        query(blocker, "BEGIN", "SELECT * FROM totals WHERE customer = 7 FOR UPDATE")
    try:
        query(writer, "SET innodb_lock_wait_timeout = 1", "INSERT INTO orders VALUES (2, 7)")
    except pymysql.MySQLError as error:
        error_number = error.args[0]
    blocker.commit()
    if error_number:
        query(writer, "INSERT INTO orders VALUES (2, 7)")
    row_count, order_count = query(writer, "SELECT (SELECT COUNT(*) FROM orders), order_count FROM totals")[0]
    return {"error_number": error_number, "row_count": row_count, "order_count": order_count}


def check_scenario() -> None:
    expected_outcome, actual_outcome = run_insert(MySQL()), run_insert(Cluster(1).get_leader())
    expect(actual_outcome == expected_outcome, f"MySQL gives {expected_outcome}, and the cluster {actual_outcome}")


run_scenario(check_scenario)
