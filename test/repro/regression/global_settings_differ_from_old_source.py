"""CUT-8, BACKUP-4: while the old source follows, SET GLOBAL cannot make it compute other values, and a replay keeps the definer root@%."""

import contextlib
import subprocess

import pymysql

from harness import DIRECTORY, TRANSLOAD, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster, restored, backup = MySQL(), Cluster(1), Cluster(1, start=False), str(DIRECTORY / "backup")
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.run("backup", "--output", backup)
    node.query("SET GLOBAL div_precision_increment = 12", "CREATE VIEW d.v AS SELECT id FROM d.t")
    with contextlib.suppress(pymysql.NotSupportedError):
        node.query("ALTER TABLE d.t ADD third DECIMAL(30, 18) AS (id / 3) STORED")
    node.query("ALTER TABLE d.t ADD encrypted VARBINARY(32) AS (AES_ENCRYPT(id, 'key')) STORED")
    with contextlib.suppress(pymysql.NotSupportedError):
        node.query("SET block_encryption_mode = 'aes-256-ecb'", "INSERT INTO d.t (id) VALUES (2)")
    node.query("INSERT INTO d.t (id) VALUES (3)")
    subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", node.url], check=True, capture_output=True)
    restored.start()
    failures = []
    if restored.nodes[0].query("SHOW CREATE VIEW d.v") != node.query("SHOW CREATE VIEW d.v"):
        failures.append("the replay changed the view")
    if cluster.run("migrate", "rollback", check=False).returncode or source.query("TABLE d.t") != node.query("TABLE d.t"):
        failures.append("the old source has other rows")
    expect(not failures, "; ".join(failures))


run_scenario(scenario)
