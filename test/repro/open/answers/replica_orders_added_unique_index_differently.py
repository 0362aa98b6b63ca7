"""An ALTER TABLE that adds a unique index on a string function, and copies a table with other expressions, is logged without strict mode.

A MySQL replica orders the unique indexes differently, so an upsert with two conflicts updates another row there.
Control: the index is added in its own statement.
"""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until

CHANGES = ["ADD CHECK (id > 0)", "ADD UNIQUE by_email ((LOWER(email)))"]
UPSERT = ["BEGIN", "INSERT INTO d.users (id, external_id, email) VALUES (3, 10, 'B@x') ON DUPLICATE KEY UPDATE login_count = 1",
          "SELECT id FROM d.users WHERE login_count = 1"]


def check_scenario() -> None:
    replica, node = MySQL(), Cluster(1).nodes[0]
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {node.port}, SOURCE_USER = 'root', SOURCE_PASSWORD = '{PASSWORD}', "
                  "SOURCE_AUTO_POSITION = 1, SOURCE_SSL = 1", "START REPLICA")
    node.query("CREATE DATABASE d", "CREATE TABLE d.users (id INT PRIMARY KEY, external_id INT UNIQUE, email VARCHAR(50) NOT NULL, login_count INT, next_id INT AS (id + 1) STORED)",
               *(f"ALTER TABLE d.users {change}" for change in (CHANGES if IS_CONTROL else [", ".join(CHANGES)])),
               "INSERT INTO d.users (id, external_id, email) VALUES (1, 10, 'a@x'), (2, 20, 'b@x')")
    wait_until(lambda: replica.query("SELECT 1 FROM d.users"), "the replica")
    expected, actual = node.query(*UPSERT), replica.query(*UPSERT)
    expect(actual == expected, f"the upsert updates the row {expected} on the cluster, and {actual} on the replica")


run_scenario(check_scenario)
