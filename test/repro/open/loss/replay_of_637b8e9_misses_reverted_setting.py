"""K47: DDL of 637b8e9 stores a quotient under a global setting that is then changed back. A replay stores another value.

That release logs no such setting, so the backup, the binlog and the running cluster are the same as without the change.
BACKUP-4. Control: the setting stays.
"""
import subprocess
from pathlib import Path

from fixtures import load_data, unpack_node
from harness import IS_CONTROL, TRANSLOAD, Cluster, Server, expect, run_scenario, wait_until


def store_quotient(cluster: Cluster, directory: Path) -> None:
    node = cluster.nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (n INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    cluster.run("backup", "--output", str(directory / "backup"))
    node.query(f"SET GLOBAL div_precision_increment = {4 if IS_CONTROL else 12}")
    node.query("ALTER TABLE d.t ADD third DECIMAL(30, 20) AS (n / 3) STORED", "SET GLOBAL div_precision_increment = 4")


def check_scenario() -> None:
    directory = unpack_node("reverted-setting", "637b8e9", store_quotient)
    node, restored = load_data(directory / "data").nodes[0], Server("restored", "root")
    flags = [f"--data-dir={restored.data_directory}", f"--listen={restored.address}", "--memory=512MiB"]
    if subprocess.run([TRANSLOAD, "restore", *flags, "--input", directory / "backup", "--replay-from", node.url], capture_output=True, check=IS_CONTROL).returncode:
        return
    restored.command = [TRANSLOAD, "node", *flags]
    restored.start()
    expected, actual = (wait_until(lambda: server.query("TABLE d.t"), "the rows") for server in (node, restored))
    expect(actual == expected, f"rows: expected {expected}, actual {actual}")


run_scenario(check_scenario)
