"""A cursor whose OPEN is planned again after DDL yields each row once."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, expect, query, run_scenario


def scenario() -> None:
    node = Cluster().get_leader()
    blocker = node.connect()
    query(blocker, "CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY, coupon_id INT)",
          "CREATE TABLE coupons (id INT PRIMARY KEY, discount INT)", "CREATE TABLE bills (order_id INT, discount INT)",
          "INSERT INTO orders VALUES (1, NULL), (2, NULL), (3, 1)", "INSERT INTO coupons VALUES " + ",".join(f"({i}, 5)" for i in range(1, 500)),
          """CREATE PROCEDURE bill_orders() BEGIN
               DECLARE next_id, next_discount INT;
               DECLARE pending CURSOR FOR SELECT o.id, c.discount FROM orders o LEFT JOIN coupons c ON c.id = o.coupon_id FOR UPDATE;
               DECLARE EXIT HANDLER FOR NOT FOUND COMMIT;
               START TRANSACTION;
               OPEN pending;
               LOOP FETCH pending INTO next_id, next_discount; INSERT INTO bills VALUES (next_id, next_discount); END LOOP;
             END""", "BEGIN", "INSERT INTO coupons VALUES (500, 5)")
    with ThreadPoolExecutor() as pool:
        pool.submit(node.query, "DO 0" if IS_CONTROL else "ALTER TABLE d.coupons ADD COLUMN note INT")
        time.sleep(1)
        call = pool.submit(node.query, "CALL d.bill_orders()")
        time.sleep(1)
        query(blocker, "COMMIT")
        expected = [] if call.exception() else [1, 2, 3]
    billed = [order_id for order_id, in node.query("SELECT order_id FROM d.bills ORDER BY 1")]
    expect(billed == expected, f"the cursor yielded the orders {billed} instead of {expected}")


run_scenario(scenario)
