"""CUT-8, BACKUP-4: the old source and a replay repeat updates of keyless rows, including identical ones and those with equal hashes in MySQL."""

import random
import subprocess

from harness import DIRECTORY, TRANSLOAD, Cluster, MySQL, expect, run_scenario

DEFINITIONS = [")", ", KEY (n))", ", UNIQUE (u))", ") ENGINE = MyISAM", ") PARTITION BY HASH (n) PARTITIONS 2"]
TEMPLATES = [
    "INSERT IGNORE INTO {} VALUES ('1', '23', {n}, NULL), ('12', '3', {n}, NULL), ('12', '3', {n}, {n})", "UPDATE {} SET n = {n} WHERE a = '12' LIMIT 2",
    "UPDATE {} SET n = (n + 1) % 3", "UPDATE {} SET n = {n} WHERE n < 2 ORDER BY n DESC LIMIT 1", "UPDATE {} SET u = u + 1 ORDER BY u DESC",
    "DELETE FROM {} WHERE n = {n} LIMIT 1", "COMMIT",
]


def scenario() -> None:
    source, cluster, restored, backup = MySQL(), Cluster(1), Cluster(1, start=False), str(DIRECTORY / "backup")
    node, generator, tables = cluster.nodes[0], random.Random(1), [f"d.t{index}" for index in range(len(DEFINITIONS))]
    source.query("CREATE DATABASE d", *(f"CREATE TABLE {table} (a VARCHAR(9), b TEXT, n INT, u INT{end}" for table, end in zip(tables, DEFINITIONS)))
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.run("backup", "--output", backup)
    for table in tables:
        node.query("SET autocommit = 0", *(generator.choice(TEMPLATES).format(table, n=generator.randrange(3)) for _ in range(150)), "COMMIT")
    subprocess.run([TRANSLOAD, "restore", *restored.nodes[0].command[2:], "--input", backup, "--replay-from", node.url], check=True, capture_output=True)
    restored.start()
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, result.stderr)
    for table in tables:
        expected, *copies = (server.query(f"SELECT * FROM {table} ORDER BY a, n, u") for server in (node, source, restored.nodes[0]))
        expect(copies == [expected, expected], f"{table} has {expected}, and its copies {copies}")


run_scenario(scenario)
