"""BACKUP-4, CUT-8: a replay restores accounts, and a rollback returns every write.

Trigger: an account statement that ends in a version comment: CREATE USER app IDENTIFIED BY 'x' /*!50706 ACCOUNT LOCK */.
Control: the same statement without the comment marks.
Expected: the replay and the rollback succeed.
Actual: the binlog has the statement without its closing */. The replay fails with error 1064, so no later point can be recovered,
and the old source stops at it, so the rollback is refused.
Cause (proven): internal/sql/accounts/parse.go:93 cuts the logged text after the last token. The rewrite of a password
(internal/sql/accounts/editor.go:113) likewise drops the opening mark of /*!80000 IDENTIFIED BY ... */.
"""
import subprocess

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, MySQL, expect, run_scenario


def restore_with_replay(original: Cluster, backup: str, *flags: str) -> tuple[subprocess.CompletedProcess, Cluster]:
    restored = Cluster(1, start=False)
    command = [TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", original.nodes[0].url, *flags]
    return subprocess.run(command, capture_output=True, text=True, timeout=60), restored


def scenario() -> None:
    source, cluster, backup = MySQL(), Cluster(1), str(DIRECTORY / "backup")
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.run("backup", "--output", backup)
    clause = "ACCOUNT LOCK" if IS_CONTROL else "/*!50706 ACCOUNT LOCK */"
    cluster.nodes[0].query(f"CREATE USER app IDENTIFIED BY 'x' {clause}", "INSERT INTO d.t VALUES (1)")
    results = {"replay": restore_with_replay(cluster, backup)[0], "rollback": cluster.run("migrate", "rollback", "--timeout", "10s", check=False)}
    failures = [f"the {name} failed: {result.stderr.splitlines()[-1]}" for name, result in results.items() if result.returncode]
    expect(not failures, "\n".join(failures))


run_scenario(scenario)
