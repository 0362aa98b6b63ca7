"""A rollback raises lagging AUTO_INCREMENT counters with ALTER TABLE in a replication applier. That must change nothing else,
although such a thread drops all CHECK constraints unless it has an original_server_version.

Control: no failed insert leaves a counter ahead of the rows.
"""
import re

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

DEFINITIONS = [
    "(id INT AUTO_INCREMENT PRIMARY KEY, balance INT, CHECK (balance >= 0), CONSTRAINT lax CHECK (balance < 9) NOT ENFORCED)",
    "(id INT AUTO_INCREMENT PRIMARY KEY, parent INT, note TEXT COMMENT 'é', at TIMESTAMP NULL, hidden INT INVISIBLE DEFAULT (1 + 1), label VARCHAR(9) AS (CONCAT('é', parent)), "
    "FOREIGN KEY (parent) REFERENCES t0 (id) ON DELETE RESTRICT, FULLTEXT (note), KEY ((parent + 1)) INVISIBLE, CHECK (note <> 'é')) COMMENT 'é' ROW_FORMAT = COMPACT",
    "(id INT AUTO_INCREMENT PRIMARY KEY, n INT CHECK (n > 0)) PARTITION BY HASH (id) PARTITIONS 2",
]


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    tables = [f"d.t{index}" for index in range(len(DEFINITIONS))]
    source.query("CREATE DATABASE d CHARACTER SET utf8mb4", "USE d", *(f"CREATE TABLE {table} {definition}" for table, definition in zip(tables, DEFINITIONS)))
    expected = [source.query(f"SHOW CREATE TABLE {table}")[0][1] for table in tables]
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    if not IS_CONTROL:
        cluster.nodes[0].query("BEGIN", *(f"INSERT INTO {table} (id) VALUES (NULL)" for table in tables), "ROLLBACK")
    cluster.run("migrate", "rollback")
    for table, definition in zip(tables, expected):
        actual, counter_count = re.subn(r" AUTO_INCREMENT=\d+", "", source.query(f"SHOW CREATE TABLE {table}")[0][1])
        expect(actual == definition and counter_count != IS_CONTROL, f"expected {definition} with a raised counter, actual {actual}")


run_scenario(check_scenario)
