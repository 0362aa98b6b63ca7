"""BACKUP-4: a replay restores the rows that the cluster had.

Trigger: two transactions insert into a table without a key and commit in the opposite order. Later,
ALTER TABLE ... ADD id INT AUTO_INCREMENT PRIMARY KEY numbers the rows. Control: they commit in the order of their inserts.
Expected: the restored rows have the original ids, or the replay is refused.
Actual: the restore succeeds, and the rows have each other's ids, so rows that refer to them join the wrong one.
Cause (proven by the control): the ALTER numbers rows by hidden row ID. A client's row gets that ID at its insert, and a replayed
row at its commit (internal/migration/stream/rows.go:167). internal/sql/ddl/numbering.go:64 leaves a difference to the comparison
before a cutover, which a replay lacks.
"""
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, expect, query, run_scenario


def restore_with_replay(original: Cluster, backup: str, *flags: str) -> tuple[subprocess.CompletedProcess, Cluster]:
    restored = Cluster(1, start=False)
    command = [TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", original.nodes[0].url, *flags]
    return subprocess.run(command, capture_output=True, text=True, timeout=60), restored


def scenario() -> None:
    original, backup = Cluster(1), str(DIRECTORY / "backup")
    node = original.nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.customers (name VARCHAR(10))", "CREATE TABLE d.debts (customer_id INT PRIMARY KEY, amount INT)")
    original.run("backup", "--output", backup)
    with node.connect() as first:
        query(first, "BEGIN", "INSERT INTO d.customers VALUES ('alice')")
        if IS_CONTROL:
            query(first, "COMMIT")
        node.query("INSERT INTO d.customers VALUES ('bob')")
        query(first, "COMMIT")
    node.query("ALTER TABLE d.customers ADD id INT AUTO_INCREMENT PRIMARY KEY", "INSERT INTO d.debts SELECT id, 100 FROM d.customers WHERE name = 'alice'")
    result, restored = restore_with_replay(original, backup)
    if result.returncode and not IS_CONTROL:
        return
    restored.start()
    statement = "SELECT name, amount FROM d.customers JOIN d.debts ON id = customer_id"
    expected, actual = node.query(statement), restored.nodes[0].query(statement)
    expect(actual == expected, f"the original has {expected}, and the restored cluster {actual}")


run_scenario(scenario)
