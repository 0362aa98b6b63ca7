"""`DELETE c, o, p FROM p LEFT JOIN c ... LEFT JOIN o ... WHERE p.id = 1`, where o is a 1:1 child, counts o's row and fires its trigger unlike MySQL.

Harm: answer. Promise: SQL-1. Needs: plain use. The count changed in 60b6b942 (3, MySQL 2), but 0f2a4aab was wrong too (1).
Likely cause: takeLeadingScans (internal/sql/dml/joined_deletion.go) treats o, a LEFT JOIN by a unique key after a 1:n LEFT JOIN, as a constant
table and so as an immediate target. In MySQL only the cascade deletes it.
Control: o is joined before c.
"""

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def run_deletion(server):
    joins = " ".join(f"LEFT JOIN {table} ON {table}.pid = p.id" for table in ("oc" if IS_CONTROL else "co"))
    return server.query(
        "CREATE DATABASE shop", "USE shop", "CREATE TABLE p (id INT PRIMARY KEY)", "CREATE TABLE audit (name CHAR(1))",
        "CREATE TABLE c (id INT PRIMARY KEY, pid INT, FOREIGN KEY (pid) REFERENCES p (id) ON DELETE CASCADE)",
        "CREATE TABLE o (pid INT PRIMARY KEY, FOREIGN KEY (pid) REFERENCES p (id) ON DELETE CASCADE)",
        "INSERT p VALUES (1), (2)", "INSERT c VALUES (1, 1), (2, 2)", "INSERT o VALUES (1), (2)",
        *(f"CREATE TRIGGER audit_{table} BEFORE DELETE ON {table} FOR EACH ROW INSERT audit VALUES ('{table}')" for table in "pco"),
        f"DELETE c, o, p FROM p {joins} WHERE p.id = 1", "SELECT ROW_COUNT(), GROUP_CONCAT(name ORDER BY name) FROM audit")


def check_scenario():
    expected, actual = run_deletion(MySQL()), run_deletion(Cluster(1).nodes[0])
    expect(actual == expected, f"row count and audit rows are {actual}, expected {expected}")


run_scenario(check_scenario)
