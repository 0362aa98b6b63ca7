"""K7: if a constant target cascades to a later table of a joined DELETE, the count must be that of a plan of MySQL.

Control: that table is no target.
"""
from itertools import permutations

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

SCHEMA = [
    "CREATE DATABASE d",
    "USE d",
    "CREATE TABLE a (id INT PRIMARY KEY, v INT)",
    "INSERT a VALUES (1,1),(2,0),(3,0)",
    "CREATE TABLE b (id INT PRIMARY KEY, v INT, a_id INT, FOREIGN KEY (a_id) REFERENCES a (id) ON DELETE CASCADE)",
    "INSERT b VALUES (1,1,1),(2,1,1),(3,2,1),(4,1,2),(5,1,2)",
    "CREATE TABLE c (id INT PRIMARY KEY, v INT, a_id INT, FOREIGN KEY (a_id) REFERENCES a (id) ON DELETE CASCADE, "
    "b_id INT, FOREIGN KEY (b_id) REFERENCES b (id) ON DELETE SET NULL)",
    "INSERT c VALUES (1,1,1,4),(2,2,2,1),(3,1,1,3),(4,0,1,4),(5,2,2,4),(6,0,2,3),(7,0,1,2)",
    "CREATE TABLE d (id INT PRIMARY KEY, v INT, b_id INT, FOREIGN KEY (b_id) REFERENCES b (id) ON DELETE CASCADE)",
    "INSERT d VALUES (1,0,3),(2,1,2),(3,0,2),(4,0,3),(5,1,1),(6,2,3),(7,0,4),(8,1,4),(9,2,3)",
]
STATEMENT = (f"DELETE {{}} c, b, {'' if IS_CONTROL else 'a, '}d FROM c LEFT JOIN a ON c.a_id = a.id JOIN b ON b.v = a.v JOIN d ON d.b_id = b.id "
             "WHERE c.id = 1")


def count_deleted_rows(server: Server, hint: str) -> int:
    return server.query("BEGIN", STATEMENT.format(hint), "SELECT ROW_COUNT()", database="d")[0][0]


def check_scenario() -> None:
    mysql, node = MySQL(), Cluster(1).nodes[0]
    for server in mysql, node:
        server.query(*SCHEMA)
    expected = {count_deleted_rows(mysql, f"/*+ JOIN_ORDER({', '.join(order)}) */") for order in permutations("abcd")}
    actual = count_deleted_rows(node, "")
    expect(actual in expected, f"deleted rows: expected one of {expected}, actual {actual}")


run_scenario(check_scenario)
