"""SQL-1: RAND(seed) gives the next value of its sequence for each row.

Trigger: the statement also runs a trigger or a stored function. Control: the table has no trigger.
Expected: UPDATE customers SET bucket = FLOOR(RAND(7) * 10) spreads the rows over the buckets as MySQL does.
Actual: every row gets the first value of the sequence, so all are stored in one bucket.
Cause (from the code): the generator lives in the cache of values derived from constants (internal/sql/builtin/math.go:206), which each
nested statement clears (internal/sql/engine/plan.go:78).
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

STATEMENTS = [
    "CREATE DATABASE d", "USE d",
    "CREATE TABLE customers (id INT PRIMARY KEY, bucket INT, version INT DEFAULT 0)",
    "INSERT INTO customers (id) VALUES (1), (2), (3), (4), (5), (6), (7), (8)",
    *([] if IS_CONTROL else ["CREATE TRIGGER count_versions BEFORE UPDATE ON customers FOR EACH ROW SET NEW.version = OLD.version + 1"]),
    "UPDATE customers SET bucket = FLOOR(RAND(7) * 10)",
    "SELECT GROUP_CONCAT(bucket ORDER BY id) FROM customers",
]


def scenario() -> None:
    expected, actual = MySQL().query(*STATEMENTS), Cluster(1).nodes[0].query(*STATEMENTS)
    expect(actual == expected, f"MySQL stored the buckets {expected[0][0]}, Transload stored {actual[0][0]}")


run_scenario(scenario)
