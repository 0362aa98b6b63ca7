"""UPG-1: the views of earlier releases with SELECT * over columns without an alias give the same rows."""
import os
import signal

import pymysql

from harness import IS_CONTROL, TRANSLOAD, Cluster, expect, run_scenario


ALIAS = " AS label" if IS_CONTROL else ""
LONG_EXPRESSION = "CASE WHEN id = 1 THEN 'waiting for the carrier' ELSE 'delivered to the customer' END"
DEFINITIONS = {
    "labels": f"SELECT id, {LONG_EXPRESSION}{ALIAS} FROM t",
    "nested": "SELECT * FROM labels",
    "strings": f"SELECT * FROM (SELECT id, 'a' 'b'{ALIAS} FROM t) derived",
}


def scenario() -> None:
    failures = []
    for release in "95EF8F9", "D233862", "4E7F83E":
        cluster = Cluster(1, binary=os.environ[f"TRANSLOAD_{release}"])
        node = cluster.nodes[0]
        node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
        expected = {name: node.query("USE d", f"CREATE VIEW {name} AS {body}", f"SELECT * FROM {name}") for name, body in DEFINITIONS.items()}
        node.kill(signal.SIGTERM)
        node.command[0] = TRANSLOAD
        cluster.start()
        for name, rows in expected.items():
            try:
                actual = node.query(f"SELECT * FROM d.{name}")
            except pymysql.MySQLError as error:
                actual = error.args[0]
            if actual != rows:
                failures.append(f"{release}: view {name} gave {rows}, and now gives {actual}")
    expect(not failures, "\n".join(failures))


run_scenario(scenario)
