"""JSON_SCHEMA_VALID accepts the DECIMAL 2.00 in a document as "integer". MySQL rejects it, so the old source's check stops the reverse stream.

SQL-1: a statement gets MySQL 8.4's answer. An accepted write keeps the rollback possible.
Control: the value is the integer 2.
"""
import contextlib

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.line (id INT PRIMARY KEY, document JSON, "
                 """CHECK (JSON_SCHEMA_VALID('{"properties": {"quantity": {"type": "integer"}}}', document)))""")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    with contextlib.suppress(pymysql.MySQLError):
        cluster.nodes[0].query(f"INSERT INTO d.line VALUES (1, JSON_OBJECT('quantity', {'2' if IS_CONTROL else '2.00'}))")
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, f"the rollback failed: {result.stderr[-400:].strip()}")


run_scenario(check_scenario)
