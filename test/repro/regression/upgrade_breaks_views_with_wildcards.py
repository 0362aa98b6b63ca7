"""UPG-1: the views of earlier releases with SELECT * over columns without an alias give the same rows."""

import pymysql

from fixtures import open_cluster
from harness import Cluster, expect, run_scenario

LONG_EXPRESSION = "CASE WHEN id = 1 THEN 'waiting for the carrier' ELSE 'delivered to the customer' END"
DEFINITIONS = {
    "labels": f"SELECT id, {LONG_EXPRESSION} FROM t",
    "nested": "SELECT * FROM labels",
    "strings": "SELECT * FROM (SELECT id, 'a' 'b' FROM t) derived",
}
EXPECTED_ROWS = {"labels": [(1, "waiting for the carrier")], "nested": [(1, "waiting for the carrier")], "strings": [(1, "ab")]}


def create_views(cluster: Cluster) -> None:
    cluster.nodes[0].query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)",
                           *(f"CREATE VIEW {name} AS {body}" for name, body in DEFINITIONS.items()))


def scenario() -> None:
    failures = []
    for release in "95ef8f9", "d233862", "4e7f83e":
        node = open_cluster("wildcard-views", release, create_views, has_fixed_ports=True).nodes[0]
        for name, rows in EXPECTED_ROWS.items():
            try:
                actual = node.query(f"SELECT * FROM d.{name}")
            except pymysql.MySQLError as error:
                actual = error.args[0]
            if actual != rows:
                failures.append(f"{release}: view {name} gave {rows}, and now gives {actual}")
        node.kill()
    expect(not failures, "\n".join(failures))


run_scenario(scenario)
