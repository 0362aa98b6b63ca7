"""K7: a joined DELETE whose first target is selected by its key left the rows of a plan of MySQL, but had the count of none.

Control: the first table is no target.
"""
from itertools import permutations

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

SCHEMA = [
    "CREATE DATABASE d", "USE d", "CREATE TABLE a (id INT PRIMARY KEY, v INT)", "CREATE TABLE k LIKE a",
    "CREATE TABLE b (id INT PRIMARY KEY, v INT, a_id INT, FOREIGN KEY (a_id) REFERENCES a (id) ON DELETE CASCADE)",
    "INSERT k VALUES (1, 0)", "INSERT a VALUES (1, 1), (2, 2)", "INSERT b VALUES (1, 2, 1), (2, 1, 2)"]
STATEMENT = f"DELETE {{}} {'' if IS_CONTROL else 'k, '}a, b FROM k JOIN a ON a.v > k.v JOIN b ON b.v = a.v WHERE k.id = 1"


def execute_deletion(server: Server, hint: str) -> tuple:
    return server.query("BEGIN", STATEMENT.format(hint), "SELECT ROW_COUNT(), (SELECT COUNT(*) FROM a), (SELECT COUNT(*) FROM b)", database="d")[0]


def check_scenario() -> None:
    mysql, node = MySQL(), Cluster(1).nodes[0]
    for server in mysql, node:
        server.query(*SCHEMA)
    expected = {execute_deletion(mysql, f"/*+ JOIN_ORDER({', '.join(order)}) */") for order in permutations("kab")}
    actual = execute_deletion(node, "")
    expect(actual in expected, f"(deleted, remaining in a, remaining in b): expected one of {expected}, actual {actual}")


run_scenario(check_scenario)
