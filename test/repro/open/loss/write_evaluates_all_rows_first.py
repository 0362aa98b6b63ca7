"""SQL-1, SQL-2: a write whose rows depend on its own earlier rows gets MySQL's result or error 1235.

Trigger: one session, no fault. The select list of INSERT ... SELECT, or the WHERE clause of UPDATE or DELETE, reads what the
statement's earlier rows changed: through a stored function, a variable that a trigger sets, or an ON DELETE SET NULL action.
Control: each statement is split into one statement for each row.
Expected (MySQL 8.4): rows are read and written in turn. `INSERT ... SELECT id, next_number()` stores 1, 2, 3, and
`DELETE ... WHERE count_copies(g) > 1` keeps one copy.
Actual: every row gets the number 1, and every copy is deleted. No error or warning. Both servers call the function once for
each row in the same order, so this is not the listed difference in the number and order of calls.
Cause (proven): RunBuffered (internal/sql/executor/query.go:53) evaluates all rows before the first write, for every statement
(internal/sql/dml/source.go:57, internal/sql/dml/update.go:105).
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

TABLE = "CREATE TABLE t (id INT PRIMARY KEY, n INT)"
SOURCE = ["CREATE TABLE s (id INT PRIMARY KEY)", "INSERT INTO s VALUES (1), (2), (3)"]
# Each case is its setup and a statement whose {} selects the rows.
CASES = [
    ([TABLE, *SOURCE, "CREATE FUNCTION next_number() RETURNS INT READS SQL DATA RETURN (SELECT COALESCE(MAX(n), 0) + 1 FROM t)"],
     "INSERT INTO t SELECT id, next_number() FROM s WHERE {}"),
    ([TABLE, "INSERT INTO t VALUES (1, 7), (2, 7), (3, 7)",
      "CREATE FUNCTION count_copies(g INT) RETURNS INT READS SQL DATA RETURN (SELECT COUNT(*) FROM t WHERE n = g)"],
     "DELETE FROM t WHERE {} AND count_copies(n) > 1"),
    ([TABLE, "INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)", "CREATE TABLE stock (amount INT)", "INSERT INTO stock VALUES (2)",
      "CREATE FUNCTION get_stock() RETURNS INT READS SQL DATA RETURN (SELECT amount FROM stock)",
      "CREATE TRIGGER reserve AFTER UPDATE ON t FOR EACH ROW UPDATE stock SET amount = amount - 1"],
     "UPDATE t SET n = 1 WHERE {} AND get_stock() > 0"),
    ([TABLE, *SOURCE, "CREATE TRIGGER count_rows AFTER INSERT ON t FOR EACH ROW SET @count = @count + 1", "SET @count = 0"],
     "INSERT INTO t SELECT id, @count FROM s WHERE {}"),
    (["CREATE TABLE t (id INT PRIMARY KEY, n INT, note INT, FOREIGN KEY (n) REFERENCES t (id) ON DELETE SET NULL)",
      "INSERT INTO t VALUES (1, NULL, 0), (2, 1, 0), (3, 2, 0)"],
     "DELETE FROM t WHERE {} AND n + 0 > 0"),
]


def run_case(server: Server, setup: list[str], template: str) -> list[tuple]:
    conditions = ["id = 1", "id = 2", "id = 3"] if IS_CONTROL else ["TRUE"]
    return server.query("DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d", *setup, *map(template.format, conditions),
                        "SELECT id, n FROM t ORDER BY id")


def scenario() -> None:
    mysql, node, differences = MySQL(), Cluster().get_leader(), []
    for setup, template in CASES:
        expected = run_case(mysql, setup, template)
        try:
            actual = run_case(node, setup, template)
        except pymysql.NotSupportedError:
            continue
        if actual != expected:
            differences.append(f"{template.format('TRUE')}: the table has {actual}, and {expected} in MySQL")
    expect(not differences, "\n".join(differences))


run_scenario(scenario)
