"""K28: After an upgrade, a STORED column keeps the value that release 96ea947 has computed wrongly.

Control: the current release writes both rows.
"""
from fixtures import CURRENT_RELEASE, open_cluster
from harness import IS_CONTROL, Cluster, expect, run_scenario, wait_until


def create_table(cluster: Cluster) -> None:
    cluster.nodes[0].query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT, is_lower INT AS (HEX(n) = 'a') STORED) COLLATE utf8mb4_bin",
                           "INSERT INTO d.t (id, n) VALUES (1, 10)")


def check_scenario() -> None:
    node = open_cluster("stored-value", CURRENT_RELEASE if IS_CONTROL else "96ea947", create_table).nodes[0]
    node.query("INSERT INTO d.t (id, n) VALUES (2, 10)")
    try:
        wait_until(lambda: len(node.query("SELECT DISTINCT is_lower FROM d.t")) == 1, "a rewrite", 4)
    except TimeoutError:
        expect(False, f"equal inputs have different stored values: {node.query('TABLE d.t')}")


run_scenario(check_scenario)
