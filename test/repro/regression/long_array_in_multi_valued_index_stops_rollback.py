"""The cluster accepts a JSON array with more values than InnoDB allows in a multi-valued index. The old source stops at it with error 3905.

SQL-1, DDL-6 (rows that the old source might reject are refused), BINLOG-1.
Control: 1,000 values instead of 2,000.
"""
import json

import pymysql
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.routes (id INT PRIMARY KEY, zip_codes JSON, KEY by_zip_code ((CAST(zip_codes AS UNSIGNED ARRAY))))")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node = cluster.get_leader()
    try:
        node.query(f"INSERT INTO d.routes VALUES (1, '{json.dumps(list(range(1000 if IS_CONTROL else 2000)))}')")
    except pymysql.MySQLError:
        if IS_CONTROL:
            raise
    node.query("INSERT INTO d.routes VALUES (2, '[1]')")
    rollback = cluster.run("migrate", "rollback", check=False)
    expect(rollback.returncode == 0, f"the rollback failed: {rollback.stderr[-500:]}")
    expect((2,) in source.query("SELECT id FROM d.routes"), "the source lacks the row with id 2")


run_scenario(check_scenario)
