"""BINLOG-3, BACKUP-4: `member remove` waits until a member that joined by snapshot has the earlier binlog files."""
import subprocess

from harness import DIRECTORY, TRANSLOAD, Cluster, expect, run_scenario, wait_until


def scenario() -> None:
    old, new, backup = Cluster(1), Cluster(1, start=False), str(DIRECTORY / "backup")
    old.nodes[0].query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, data LONGBLOB)")
    # More than 64 MiB, so that the log is compacted and a new member needs a snapshot.
    old.get_leader().query("SET group_concat_max_len = 2000000", *(
        f"INSERT INTO d.t WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 1000) SELECT {i}, GROUP_CONCAT(RANDOM_BYTES(1000)) FROM s"
        for i in range(180)))
    old.run("backup", "--output", backup)
    old.nodes[0].query("TRUNCATE d.t", "INSERT INTO d.t VALUES (1, 'after the backup')")
    node = new.nodes[0]
    node.command = [flag for flag in node.command if not flag.startswith("--peers=")]
    node.start(f"--peers=127.0.0.1:{old.peer_ports[0]}")
    old.run("member", "add", f"127.0.0.1:{new.peer_ports[0]}")
    wait_until(lambda: any(member["role"] == "follower" for member in old.get_status().get("nodes", [])), "two voters", 120)
    wait_until(lambda: new.run("member", "remove", old.nodes[0].address, check=False).returncode == 0 or not old.nodes[0].is_running(), "the removal", 120)
    result = subprocess.run([TRANSLOAD, "restore", *Cluster(1, start=False).nodes[0].command[2:], "--input", backup, "--replay-from", node.url],
                            capture_output=True, text=True, timeout=120)
    expect(result.returncode == 0, f"the replay failed: {result.stderr[-400:]}")


run_scenario(scenario)
