"""TXN-1: A JSON filter on a text column keeps a join from locking other rows.

Control: the filter jobs.id = 1.
"""

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario

CONDITION = "j.id = 1" if IS_CONTROL else "j.payload->>'$.k' = '1'"


def list_unlocked_rows(server):
    with server.connect() as connection:
        query(connection, "CREATE DATABASE app", "USE app", "CREATE TABLE jobs (id INT PRIMARY KEY, customer_id INT, payload TEXT)",
              "CREATE TABLE customers (id INT PRIMARY KEY, n INT)",
              "INSERT INTO customers WITH RECURSIVE c AS (SELECT 1 i UNION ALL SELECT i + 1 FROM c WHERE i < 900) SELECT i, 0 FROM c",
              "INSERT INTO jobs SELECT id, id, JSON_OBJECT('k', id) FROM customers WHERE id < 6", "ANALYZE TABLE jobs, customers",
              "BEGIN", f"UPDATE jobs j JOIN customers c ON c.id = j.customer_id SET n = 1 WHERE {CONDITION}")
        return server.query("SELECT id FROM app.customers WHERE id < 6 ORDER BY id FOR UPDATE SKIP LOCKED")


def scenario():
    expected, actual = list_unlocked_rows(MySQL()), list_unlocked_rows(Cluster(1).nodes[0])
    expect(actual == expected, f"unlocked customers: expected {expected}, actual {actual}")


run_scenario(scenario)
