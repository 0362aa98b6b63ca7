"""BACKUP-4: --stop-before-time omits DDL that started before that time and committed after it."""
import datetime
import subprocess
import threading
import time

from harness import DIRECTORY, IS_CONTROL, TRANSLOAD, Cluster, expect, query, run_scenario


def restore_with_replay(original: Cluster, backup: str, *flags: str) -> tuple[subprocess.CompletedProcess, Cluster]:
    restored = Cluster(1, start=False)
    command = [TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", original.nodes[0].url, *flags]
    return subprocess.run(command, capture_output=True, text=True, timeout=60), restored


def scenario() -> None:
    original, backup = Cluster(1), str(DIRECTORY / "backup")
    node = original.nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, price INT)", "INSERT INTO d.t VALUES (1, 100)")
    original.run("backup", "--output", backup)
    default = "" if IS_CONTROL else "DEFAULT CURRENT_TIMESTAMP"
    alter = threading.Thread(target=node.query, args=(f"ALTER TABLE d.t DROP price, ADD changed_at DATETIME {default}",))
    with node.connect() as blocker:
        query(blocker, "BEGIN", "INSERT INTO d.t VALUES (2, 200)")
        alter.start()
        time.sleep(2)
        stop_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
        time.sleep(2)
        expected = node.query("TABLE d.t")
        query(blocker, "ROLLBACK")
    alter.join()
    result, restored = restore_with_replay(original, backup, "--stop-before-time", stop_time)
    expect(result.returncode == 0, f"the replay failed: {result.stderr}")
    restored.start()
    actual = restored.nodes[0].query("TABLE d.t")
    expect(actual == expected, f"2 s after the stop time the table had {expected}, and the restored one has {actual}")


run_scenario(scenario)
