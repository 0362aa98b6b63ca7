"""BACKUP-4: a replay numbers the rows of a keyless table as the cluster did, although they committed in another order."""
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
    expect(result.returncode == 0, f"the replay failed: {result.stderr}")
    restored.start()
    statement = "SELECT name, amount FROM d.customers JOIN d.debts ON id = customer_id"
    expected, actual = node.query(statement), restored.nodes[0].query(statement)
    expect(actual == expected, f"the original has {expected}, and the restored cluster {actual}")


run_scenario(scenario)
