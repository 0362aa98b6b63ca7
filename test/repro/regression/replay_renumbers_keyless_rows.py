"""BACKUP-4: a replay numbers the rows of a keyless table as the cluster did, although they committed in another order or are equal.

It also computes the values of DDL with the global settings of that time.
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
    node.query("CREATE TABLE d.equal (n INT)", "INSERT INTO d.equal VALUES " + ", ".join(["(1)"] * 2000),
               "DELETE FROM d.equal WHERE RAND(1) < 0.3", "UPDATE d.equal SET n = 2 WHERE RAND(2) < 0.3",
               "ALTER TABLE d.equal ADD id INT AUTO_INCREMENT PRIMARY KEY", "SET GLOBAL div_precision_increment = 12, GLOBAL default_week_format = 3")
    node.query("CREATE TABLE d.computed (n INT PRIMARY KEY, day DATE)", "INSERT INTO d.computed VALUES (1, '2021-01-01')",
               "ALTER TABLE d.computed ADD third VARCHAR(40) AS (n / 3) STORED, ADD week INT AS (EXTRACT(WEEK FROM day)) STORED",
               "SET GLOBAL div_precision_increment = 4, GLOBAL default_week_format = 0")
    result, restored = restore_with_replay(original, backup)
    expect(result.returncode == 0, f"the replay failed: {result.stderr}")
    restored.start()
    for statement in "SELECT name, amount FROM d.customers JOIN d.debts ON id = customer_id", "SELECT n, SUM(id) FROM d.equal GROUP BY n ORDER BY n", "TABLE d.computed":
        expected, actual = node.query(statement), restored.nodes[0].query(statement)
        expect(actual == expected, f"{statement}: the original has {expected}, and the restored cluster {actual}")


run_scenario(scenario)
