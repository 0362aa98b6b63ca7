"""An empty cluster restores the output of `mysqldump --all-databases`."""
import os
import subprocess

from harness import IS_CONTROL, PASSWORD, Cluster, Server, expect, run_scenario


def run_client(program: str, node: Server, *arguments: str, stdin: str = "") -> subprocess.CompletedProcess:
    command = [f"{os.environ['MYSQL_PREFIX']}/bin/{program}", "--no-defaults", "-h127.0.0.1", f"-P{node.port}", "-uroot", *arguments]
    return subprocess.run(command, input=stdin, capture_output=True, text=True, env=os.environ | {"MYSQL_PWD": PASSWORD})


def scenario() -> None:
    original, target = Cluster(1).get_leader(), Cluster(1).get_leader()
    original.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    dump = run_client("mysqldump", original, "--set-gtid-purged=OFF", "--single-transaction", *["--databases", "d"] if IS_CONTROL else ["--all-databases"])
    dump.check_returncode()
    restore = run_client("mysql", target, stdin=dump.stdout)
    expect(restore.returncode == 0 and target.query("SELECT id FROM d.t") == [(1,)], f"the restore failed: {restore.stderr.strip()}")


run_scenario(scenario)
