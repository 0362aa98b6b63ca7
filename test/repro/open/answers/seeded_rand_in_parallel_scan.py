"""SQL-1: WHERE RAND(seed) < fraction selects MySQL's sample, and the same one each time.

Trigger: the table has more than about 4,096 rows. Control: it has 4,000.
Expected: five executions return the same rows as MySQL. Actual: they return other rows, which also differ from one execution to the next.
Cause (from the code): internal/sql/expression/worker.go:15 accepts every built-in call for the workers of a long scan, including volatile ones.
Each worker starts the seeded sequence again (internal/sql/builtin/math.go:206), and takes whichever batches are free.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

SETUP = [
    "CREATE DATABASE d", "SET cte_max_recursion_depth = 20000", "CREATE TABLE d.t (id INT PRIMARY KEY)",
    f"INSERT INTO d.t WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < {4000 if IS_CONTROL else 20000}) SELECT n FROM r",
]
SAMPLE = "SELECT COUNT(*), BIT_XOR(id) FROM d.t WHERE RAND(42) < 0.1"


def scenario() -> None:
    mysql, node = MySQL(), Cluster(1).nodes[0]
    expected = mysql.query(*SETUP, SAMPLE)[0]
    node.query(*SETUP)
    actual = [node.query(SAMPLE)[0] for _ in range(5)]
    expect(set(actual) == {expected}, f"MySQL's sample has (count, checksum) {expected}, Transload's samples have {actual}")


run_scenario(scenario)
