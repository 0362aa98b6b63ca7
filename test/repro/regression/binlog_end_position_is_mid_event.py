"""BINLOG-1: the last position of a file that a node restored after a snapshot installation is valid on the other nodes."""
import os
import re
import subprocess

from harness import IS_CONTROL, PASSWORD, Cluster, Server, expect, run_scenario, wait_until


def read_binlog(node: Server, name: str, *flags: str) -> subprocess.CompletedProcess:
    return subprocess.run(
        [f"{os.environ['MYSQL_PREFIX']}/bin/mysqlbinlog", "--no-defaults", "--read-from-remote-server", "--host=127.0.0.1",
         f"--port={node.port}", f"--user={node.user}", "--get-server-public-key", "--base64-output=DECODE-ROWS", *flags, name],
        env=os.environ | {"MYSQL_PWD": PASSWORD}, capture_output=True, text=True, timeout=60)


def list_gtid_numbers(result: subprocess.CompletedProcess) -> list[int]:
    return [int(number) for number in re.findall(r"GTID_NEXT= '[0-9a-f-]+:(\d+)'", result.stdout)]


def list_files(node: Server) -> set[str]:
    return {row[0] for row in node.query("SHOW BINARY LOGS")}


def scenario() -> None:
    cluster = Cluster(flags=["--log-retention=64MiB"])
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, content LONGBLOB)")
    if not IS_CONTROL:
        follower.kill()
    leader.query(*(f"INSERT INTO d.t VALUES ({key}, REPEAT('{key:04}', 250000))" for key in range(300)))
    leader.query("SELECT SLEEP(4)")  # The Raft log is truncated meanwhile.
    cluster.start()
    if not IS_CONTROL:
        wait_until(lambda: "installed a snapshot" in follower.log_path.read_text(), "a snapshot installation")
    leader.query(*(f"INSERT INTO d.t VALUES ({key}, '')" for key in range(300, 310)))
    wait_until(lambda: "binlog.000001" in list_files(follower), "the follower's earlier binlog files")
    last_number = int(leader.query("SELECT @@global.gtid_executed")[0][0].rsplit("-", 1)[1])

    for name in sorted(list_files(follower) & list_files(leader)):
        first_part = read_binlog(follower, name)
        first_part.check_returncode()
        position = max(int(end) for end in re.findall(r"end_log_pos (\d+)", first_part.stdout))
        expected = list(range(list_gtid_numbers(first_part)[-1] + 1, last_number + 1))
        for description, node in ("the same node", follower), ("another node", leader):
            rest = read_binlog(node, name, f"--start-position={position}", "--to-last-log")
            actual = list_gtid_numbers(rest)
            expect(rest.returncode == 0 and actual == expected,
                   f"resuming at {name}:{position} on {description}: expected {len(expected)} transactions, "
                   f"got {len(actual)}. {rest.stderr.strip()}")


run_scenario(scenario)
