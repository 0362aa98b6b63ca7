"""BACKUP-4: a replay restores accounts in a cluster without root@'%'."""
import subprocess

from harness import DIRECTORY, IS_CONTROL, PASSWORD, TRANSLOAD, Cluster, expect, run_scenario


def restore_with_replay(original: Cluster, backup: str, *flags: str) -> tuple[subprocess.CompletedProcess, Cluster]:
    restored = Cluster(1, start=False)
    command = [TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", original.nodes[0].url, *flags]
    return subprocess.run(command, capture_output=True, text=True, timeout=60), restored


def scenario() -> None:
    original, backup = Cluster(1), str(DIRECTORY / "backup")
    node = original.nodes[0]
    node.query(f"CREATE USER root@localhost IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON *.* TO root@localhost WITH GRANT OPTION")
    if not IS_CONTROL:
        node.query("DROP USER root@'%'")
    original.run("backup", "--output", backup)
    node.query("CREATE USER app IDENTIFIED BY 'app'")
    result, restored = restore_with_replay(original, backup)
    expect(result.returncode == 0, f"the replay failed: {result.stderr.splitlines()[-1:]}")
    restored.start()
    expect(restored.nodes[0].query("SELECT 1 FROM mysql.user WHERE user = 'app'"), "the account is missing")


run_scenario(scenario)
