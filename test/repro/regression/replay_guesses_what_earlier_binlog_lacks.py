"""A replay of the binlog of 637b8e9 succeeds with a state that never existed, where that binlog lacks information (K20, K47).

BACKUP-4, BACKUP-5.
Control: each case leaves out what makes the binlog ambiguous, and must then restore.
"""
import os
import struct
import subprocess

from fixtures import open_backup
from harness import DIRECTORY, IS_CONTROL, PASSWORD, TRANSLOAD, Server, expect, run_scenario, wait_until

GTID_EVENT_TYPE = 33
SETUP = ["CREATE DATABASE d", "USE d", "CREATE TABLE m (n INT) ENGINE=MyISAM", "CREATE TABLE t (n INT, KEY (n))", "INSERT INTO t VALUES (1), (2), (1)"]
# The statements after the backup. The first two cases are replayed from files that lack their last GTID.
CASES = {
    "mixed_commit": ["BEGIN", "INSERT INTO t VALUES (3)", "INSERT INTO m VALUES (3)", "COMMIT"],
    "create_select": ["DROP TABLE m", "CREATE TABLE m SELECT * FROM t"],
    "changed_setting": ["ALTER TABLE t ADD third DECIMAL(20,10) AS (n / 3) STORED", *([] if IS_CONTROL else ["SET GLOBAL div_precision_increment = 0"])],
    "equal_rows": [f"DELETE FROM t WHERE n <= {2 if IS_CONTROL else 1} ORDER BY n DESC LIMIT 1", "ALTER TABLE t ADD id INT AUTO_INCREMENT PRIMARY KEY"],
}


def copy_binlog(node: Server, name: str) -> str:
    directory = DIRECTORY / f"{name}-binlog"
    directory.mkdir()
    subprocess.run([f"{os.environ['MYSQL_PREFIX']}/bin/mysqlbinlog", "--no-defaults", "-h127.0.0.1", f"-P{node.port}", "-uroot", f"-p{PASSWORD}",
                    "--read-from-remote-server", "--raw", "--to-last-log", node.query("SHOW BINARY LOGS")[0][0]], cwd=directory, check=True, capture_output=True)
    path = max(directory.iterdir())
    content, offset, last_gtid_offset = path.read_bytes(), 4, 0
    while offset < len(content):
        event_type, size = struct.unpack_from("<4xB4xI", content, offset)
        last_gtid_offset, offset = offset if event_type == GTID_EVENT_TYPE else last_gtid_offset, offset + size
    path.write_bytes(content if IS_CONTROL else content[:last_gtid_offset])
    return str(directory)


def check_case(index: int, name: str, statements: list[str]) -> str:
    """Returns a description of the violation, or an empty string."""
    cluster, backup_path = open_backup("binlog-" + name.replace("_", "-"), "637b8e9", SETUP, ["USE d", *statements])
    node = cluster.nodes[0]
    restored = Server("restored", "root")
    flags = [f"--data-dir={restored.data_directory}", f"--listen={restored.address}", "--memory=512MiB"]
    result = subprocess.run([TRANSLOAD, "restore", *flags, "--input", backup_path, "--replay-from", copy_binlog(node, name) if index < 2 else node.url],
                            capture_output=True, text=True, timeout=60)
    if result.returncode:
        return "" if "earlier release" in result.stderr and not IS_CONTROL else f"{name}: {result.stderr[-400:]}"
    restored.command = [TRANSLOAD, "node", *flags]
    restored.start()
    expected, actual = (wait_until(lambda: [sorted(server.query(f"TABLE d.{table}")) for table in "tm"], "the rows") for server in (node, restored))
    return "" if actual == expected else f"{name}: the restore succeeded; expected {expected}, actual {actual}"


def check_scenario() -> None:
    problems = [problem for index, case in enumerate(CASES.items()) if (problem := check_case(index, *case))]
    expect(not problems, "\n".join(problems))


run_scenario(check_scenario)
