"""The handlers of a stored function do not catch the budget of the speculative plan that calls it."""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

SETUP = [
    "CREATE DATABASE d", "USE d", "SET cte_max_recursion_depth = 20000",
    "CREATE TABLE orders (id INT PRIMARY KEY, customer INT, amount INT, KEY (customer))",
    "INSERT INTO orders WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 20000) SELECT n, n * 7919 % 1000, n % 97 FROM r",
    "CREATE TABLE settings (id INT PRIMARY KEY, name VARCHAR(20), value INT)",
    "INSERT INTO settings SELECT id, IF(id = 1, 'large order', id), 90 FROM orders WHERE id <= 300",
    f"""CREATE FUNCTION get_setting(wanted VARCHAR(20)) RETURNS INT DETERMINISTIC READS SQL DATA BEGIN
          DECLARE result INT;
          {'' if IS_CONTROL else 'DECLARE EXIT HANDLER FOR SQLEXCEPTION RETURN 0;'}
          SELECT value INTO result FROM settings WHERE name = wanted;
          RETURN result;
        END""",
]


def scenario() -> None:
    mysql, node, difference_count = MySQL(), Cluster(1).nodes[0], 0
    for server in mysql, node:
        server.query(*SETUP)
    for bound in range(15, 40, 5):
        statement = f"SELECT id, amount FROM orders WHERE customer < {bound} AND amount > get_setting('large order') ORDER BY id DESC LIMIT 1"
        expected, actual = mysql.query(statement, database="d"), node.query(statement, database="d")
        if actual != expected:
            difference_count += 1
            print(f"{statement}\n  MySQL:     {expected}\n  Transload: {actual}")
    expect(difference_count == 0, f"{difference_count} queries for an amount above 90 returned another row than in MySQL")


run_scenario(scenario)
