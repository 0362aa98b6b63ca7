"""BACKUP-4: a replay restores the definition and the counter of CREATE TABLE ... SELECT, whatever the session's settings were."""
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario


def restore_with_replay(original: Cluster, backup: str, *flags: str) -> tuple[subprocess.CompletedProcess, Cluster]:
    restored = Cluster(1, start=False)
    command = [TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", original.nodes[0].url, *flags]
    return subprocess.run(command, capture_output=True, text=True, timeout=60), restored


def scenario() -> None:
    original, backup = Cluster(1), str(DIRECTORY / "backup")
    node = original.nodes[0]
    node.query("CREATE DATABASE d", r"CREATE TABLE d.t (id INT PRIMARY KEY, paid_at TIMESTAMP NOT NULL, kind ENUM('App\\User'))",
               "INSERT INTO d.t VALUES (1, '2020-01-01', 1)")
    original.run("backup", "--output", backup)
    node.query(f"SET explicit_defaults_for_timestamp = {int(IS_CONTROL)}", "CREATE TABLE d.times SELECT id, paid_at FROM d.t")
    node.query("DO 1" if IS_CONTROL else "SET sql_mode = 'NO_BACKSLASH_ESCAPES'", "CREATE TABLE d.kinds SELECT kind FROM d.t")
    node.query(f"CREATE TABLE d.ids (id INT AUTO_INCREMENT PRIMARY KEY) {'' if IS_CONTROL else 'AUTO_INCREMENT = 5000'} SELECT id FROM d.t")
    result, restored = restore_with_replay(original, backup)
    expect(result.returncode == 0, f"the replay failed: {result.stderr}")
    restored.start()
    failures = []
    for statements in ["UPDATE d.times SET id = 2", "TABLE d.times"], ["TABLE d.kinds"], ["INSERT INTO d.ids VALUES ()", "TABLE d.ids"]:
        expected, actual = (server.query(*statements) for server in (node, restored.nodes[0]))
        if actual != expected:
            failures.append(f"{statements}: the original gives {expected}, and the restored cluster {actual}")
    expect(not failures, "\n".join(failures))


run_scenario(scenario)
